# A log that gave read errors during one start was deleted

**Found by** an independent test of the core.

**How it showed.** EIO for about a second of a start. The segment was the last copy of 1,000 saved rows. It was never read again, and went after `--keep-log`.

**Cause.** A scan took bytes that it could not read for bad bytes. So did replay, and so did the reading of the index, which was then rebuilt and overwritten. A kept segment that could not be looked up passed for an empty one.

**Fix.** A scan reports `Unreadable`. A start tries for 30 s, so that disks which are slow after a power cut cause no doubt. It then rebuilds the index and keeps the old file under another name, or keeps the segment as *unread*, which the index records. The node scans it again with back-off and commits what it finds. It deletes the segment only when status has three copies of every row: no word about particular writes can clear a file whose writes nobody knows.

**Cost.** A bad sector in the log or the index delays a start by 30 s. Errors that last longer make the node forgetful, and on two members at once are a doubt. The index is version 3.

**Test.** `TestALogThatAStartCannotReadIsKeptAndReadLater`, `TestAReadErrorDuringReplayLosesNothing`, `TestAStartWaitsForAnIndexThatCannotBeRead`, `TestAnIndexThatNeverReadsIsKeptAndRebuilt`, `TestAKeptLogThatCannotBeLookedUpIsNoLeftover`, the stories `TestALogThatAStartCannotReadIsStillACopy` and `TestDisksThatAreSlowToComeBackCauseNoDoubt`, and a planted bug. Storms have read errors on every kind of file.

**An attempt that failed.** At first a start failed on an unreadable index. One lasting bad sector then kept the node down until an operator removed the file, where it used to heal by itself.
