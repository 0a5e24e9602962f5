# One tenant's wide labels stop every tenant's writes (open)

- **Found by** an independent test.
- **How it shows.** Three nodes of 1 GiB got 470,000 series, each with its own label of 900 bytes. Under a third of the load was saved, and a sixth of the other tenants' writes failed, with no recovery.
- **Cause.** The series table has about 400 bytes a series. Beyond that it evicts pages that heads keep alive, and the next scrape makes new copies. The guard then refuses everybody, since `Router.noteGlut` does not count those bytes.
- **A possible fix.** Evict no page that a head holds, and count newly interned bytes in their tenant's glut.
- **Test.** `TestKnownSeriesThatAHeadHoldsAreNotInternedAgain` shows the copies, and not the refusals that follow.
