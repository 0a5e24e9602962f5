# A log that gave read errors during one start was deleted

**Found by** an independent test of the core.

**How it showed.** EIO for about a second of a start. The segment was the last copy of 1,000 saved rows. It was never read again, and went after `--keep-log`.

**Cause.** A scan took bytes that it could not read for bad bytes. So did replay, and so did the reading of the index, which was then rebuilt and overwritten. A kept segment that could not be looked up passed for an empty one.

**Fix.** A scan reports `Unreadable`. A start fails on that in the index. For a segment it tries for 30 s, so that disks which are slow after a power cut cause no doubt, and then keeps the segment as *unread*, which the index records. The node scans it again with back-off and commits what it finds. It deletes the segment only when status has three copies of every row: no word about particular writes can clear a file whose writes nobody knows.

**Cost.** A bad sector in the log delays a start by 30 s. One in the index keeps the node down until the file is removed, and others stand in meanwhile. The index is version 3.

**Test.** `TestALogThatAStartCannotReadIsKeptAndReadLater`, `TestAReadErrorDuringReplayLosesNothing`, `TestAnIndexThatCannotBeReadStopsTheStartAndStays`, `TestAKeptLogThatCannotBeLookedUpIsNoLeftover`, the stories `TestALogThatAStartCannotReadIsStillACopy` and `TestDisksThatAreSlowToComeBackCauseNoDoubt`, and a planted bug. Storms have read errors on every kind of file.

**Rejected.** Refusing to start on an unreadable segment too: one bad sector would take all the node's other copies out of use.
