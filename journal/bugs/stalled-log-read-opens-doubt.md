# After a power cut, one stalled read of the log opened a doubt

**Found by** an independent test of the fix of [hung-part-stalls-merges](hung-part-stalls-merges.md), which caused it.

**How it showed.** One node's log stalled for 40 s at its start, and then worked. Every shard was in doubt until an operator dismissed that.

**Cause.** The time limit on reads made a stall an error, and the start gave up on the segment and registered as forgetful.

**Fix.** A start waits for a stalled log or index for as long as it stalls, and says so.

**Cost.** A node whose log never answers does not start. Read *errors* for over 30 s still make a node forgetful, which beside unsealed partners is a doubt.

**Test.** `TestAStartWaitsOutAStalledRead`.
