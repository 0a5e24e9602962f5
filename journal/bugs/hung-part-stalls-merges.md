# One part whose reads never returned stopped a node's merges

**Found by** an independent test of the core.

**How it showed.** After 150 s the node had 498 parts and the others about 55. Nothing reported it.

**Cause.** A read of a local file had no time limit, and merges, the scrub, the janitor and the purge each do one thing at a time.

**Fix.** `disk.Impatient` makes each opening and read of a bucket's file, a scanned segment or the index in a task that can be left behind after 30 s. That is an error of the disk, so the part is quarantined, fetched again and rechecked. At most 256 calls are left behind.

**Cost.** Each read of a part takes a goroutine and one more copy of its bytes.

**Test.** `TestAPartWhoseReadsNeverReturnStallsNothing`, with a planted bug, and `TestAReadThatHangsIsLeftBehind`.
