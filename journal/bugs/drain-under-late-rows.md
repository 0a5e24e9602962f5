# A trickle of late rows held up a drain for minutes

**Found by** an independent test of a cluster under strain.

**How it showed.** With 50 late rows a second, the drain of a node that held nothing took up to 367 s.

**Cause.** A former keeper stays on the record until the keepers all have what any of them had. One that was also a member had unflushed late rows, which the
others took only from parts.

**Fix.** While a shelf lists a former keeper, the keepers fetch whatever another of them has, flushed or not. Nor is a former member's copy left alone during a
backfill. Status lists a drain that waits for the new owners.

**Cost.** Some late rows are copied from the log and not in blocks. A drain still waits while control reshapes the shelves for a backfill.

**Test.** `TestLateRowsHoldUpNeitherADrainNorARefill`.
