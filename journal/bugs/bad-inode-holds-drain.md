# A pack with a corrupt inode held up a drain for ever

**Found by** an independent test of the fix of [pack-cut-by-one-byte](pack-cut-by-one-byte.md), which caused it.

**How it showed.** The node had healed and handed everything over, and `stemma drain` still waited after four minutes.

**Cause.** A drain waits for unread files, and ext4 will not unlink one whose inode is corrupt.

**Fix.** A file that has been given up leaves status even if the disk refuses to delete it. The node goes on trying.

**Cost.** A drain waits some two and a half minutes for such a file, and again after a restart. While it is there, the node asks for status every 30 s.

**Test.** `TestAFileThatCannotBeDeletedIsGivenUpAllTheSame`.
