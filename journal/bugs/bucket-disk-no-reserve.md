# A bucket on a disk of its own had no reserve (R17)

**Found by** a review of the records.

**How it showed.** Another program filled a 64 MB ext4 volume under `--bucket`. `stemma flush` failed with "no space left on device", and the rows stayed in the log.

**Cause.** The room for the parts of unflushed rows was kept in `--dir`, where they do not go.

**Fix.** Each disk has a `reserve`: that of `--dir` for the index, and that of the bucket for the parts. Commits stop when either cannot be kept whole.
The same flush now succeeds.

**Cost.** 5 MiB of the bucket's disk. A commit that has to grow that reserve waits for that disk.

**Tests.** `TestRowsAreFlushedToABucketWhoseOwnDiskIsFull`, `TestARestartCountsTheReserveOfTheBucket`.
