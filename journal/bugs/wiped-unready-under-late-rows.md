# A trickle of late rows kept a wiped node unready for up to eight minutes

**Found by** an independent test of a cluster under strain.

**How it showed.** Status said `converged` after 2 s, and the node was ready after 488 s.

**Cause.** Readiness waited for the node to be off the record of its former shelves, as in [drain-under-late-rows](drain-under-late-rows.md).

**Fix and cost** are those of [ready-before-late-rows](ready-before-late-rows.md).

**Test.** `TestLateRowsHoldUpNeitherADrainNorARefill`.
