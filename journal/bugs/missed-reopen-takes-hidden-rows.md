# A node that has missed a deletion and its reopening takes rows that are hidden (open)

- **Found by** a review of the code.
- **How it shows.** A tenant is purged and reopened while one node hears from nobody. That node takes rows from before the name's first time, which the others refuse with a 400. They are hidden and purged.
  It lasts about 10 s if the node reaches any peer. No row is lost that another node would have taken, but the sender is told that these are saved.
- **Cause.** The node that takes a write judges it by its own rules, which may be [old](deleted-rows-outlast-the-purge.md).
- **Tried.** Taking rows only by rules that are under 5 s old, with a wait of 5 s after `reopen`. The known test passed, and `TestANodeThatMissedADeletionTakesNoRowPastItsPurge` failed:
  a node that had not heard from control for 5 s refused any tenant's writes unless two members answered it. Late heartbeats would put that question before every write of an overloaded cluster.
- **Not tried.** Having the members judge each write by their rules, which changes replication and the abandoning of writes.
- **Test.** `TestKnownANodeThatMissedAReopeningTakesNoRowThatIsHidden` is expected to fail.
