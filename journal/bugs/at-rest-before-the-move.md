# After a backfill, status said that nothing was being moved just before the hand-over

**Found by** an independent test of a cluster under strain.

**How it showed.** `bytes_to_move` was 0 for 8 to 13 s, and 198 MiB were copied after that.

**Cause.** It counted only what lay outside a node's present shelves. Control had yet to cut and place those by the backfill's size.

**Fix.** In a cluster of more than three nodes it is at least 1 while a node has a backfill unflushed or control is reshaping.

**Test.** `TestABackfillIsNotAtRest`.
