# A bad byte in control's database made each start take memory without end

**Found by** an independent test of control.

**How it showed.** A branch page named itself as its first child. The process logged nothing, and grew by 250 MB a second.

**Cause.** bbolt's cursor trusts the file, and pushed that page on its stack for ever. Only panics and faults were caught.

**Fix.** `checkTree` in `internal/control/etcd/database.go` visits the pages first, each at most once. bbolt's own `Check` was not used, since it recurses through the same pointers.

**Cost.** One pass over page headers that are already in memory.

**Test.** `TestAPageThatIsItsOwnChildIsDamage`.
