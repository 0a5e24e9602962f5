# `verify` was slow if a day closed while it ran

**Found by** the simulator, in seed 6 of `TestEveryDiskIsReplacedInTurnUnderLateRowsAndMoves`, where it passed the 30 s that a request may take.

**Cause.** It went on comparing the day among the members. One that had handed its rows over was given 10 s to get them back, for each shard.

**Fix.** A replica that knows the day to be closed waits the one second that holders of closed days do.

**Test.** That story, with `-seed 6`, at the time of the fix. No test arranges the case by itself.
