# A reserve that a copy had left sparse kept no room

- **Found by** an independent test of the store, and a test that failed now and then.
- **How it showed.** After `cp --sparse=always`, `reserve` had 5 MiB and took none. Once the disk was full, no start could write its pid file. `TestANodeOnARealFullDiskStartsFlushesAndSupplies` copies with `mkfs.ext4 -d`, which also leaves holes.
- **Cause.** [Counting the reserve that is on the disk](restart-forgets-reserve.md) went by the file's size, and a reserve was allocated only when it grew.
- **Fix.** A start counts the file's blocks, and setting the reserve allocates all of it.
- **Cost.** One `stat` at a start.
- **Test.** `TestASparseReserveIsAllocatedAgain`.
