# A node could not replace an index or label whose inode was corrupt (R16)

**Found by** a review of the records.

**How it showed.** `debugfs` cleared the inodes of `index`, `disk.owner` and `bucket.owner` on ext4. The node never became ready:
"rename ...: structure needs cleaning".

**Cause.** Such a file can be neither removed nor renamed over. The simulator's disk allowed the rename, so its test passed.

**Fix.** The file goes on under a spare name, such as `index.1`. A start takes the index with the highest number, so an old one that `fsck` mends is ignored.
A label is the first of its names whose inode is sound, which costs S3 no further request. The same node is now ready in a second.

An independent test of that fix found the same for files that a crash leaves. A temporary file now takes a spare name too, and a start goes on without its `pid`.
Only root can corrupt an inode, so `TestAPidFileWithACorruptInodeDoesNotStopAStart` injects the error.

**Tests.** `TestALeftoverWithACorruptInodeDoesNotKeepTheIndexFromBeingReplaced`, `TestAnIndexWithACorruptInodeIsReplacedAgainAndAgain`, `TestLabelsWithCorruptInodesAreReplaced`, and `TestOneBadInodeDoesNotStopAStart`,
now that the simulator's disk refuses as ext4 does.
