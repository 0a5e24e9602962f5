# A hung disk under a local bucket was never noticed

**Found by** an independent test of control.

**How it showed.** With `--bucket` on a frozen file system, the node wrote no part for 75 s, and stayed `ok` and ready.

**Cause.** Health went by commits and by a trial in `--dir`. A flush that never returns gives no error.

**Fix.** A bucket on another file system than `--dir` gets a trial of its own every 5 s. One that fails, or hangs for 3 s, makes the node `failed`.
Its time does not count towards `slow`, since no write waits for that disk.

Status and heartbeats also asked that file system for its free space, which can hang on NFS or FUSE. They now wait a second, and then use the last answer.

**Cost.** One sync of that disk every 5 s.

**Tests.** `TestAHungDiskUnderTheBucketIsNoticed`, `TestAnIdleNodeFindsThatTheDiskOfItsBucketHangs`, `TestStatsDoNotWaitForTheDiskOfTheBucket`.
The first was the known test. The simulator now tells its node that the bucket is apart, as the command does.
