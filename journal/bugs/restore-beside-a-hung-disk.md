# A restore waited for one hung disk

- **Found by** an independent test of backups.
- **How it showed.** With one owner's disk hung, each file of a restore took two minutes. Through that very node, the restore waited until its steps timed out, and failed.
- **Cause.** A step waited for all three owners though it needs two, and a node with a hung disk still answers pings. A node's call to itself runs the handler in place, so no time limit ended it.
- **Fix.** Once enough owners have replied the rest have 10 s, and one that misses that is passed over for a minute. A long call to the node itself runs in a task of its own. Salvage takes the same steps, and a backup's read the same call.
- **Cost.** A hung disk costs 10 s in each 70. An owner that is merely 10 s slower than the others gets those rows by repair. The called node copies the rows that it owns once more in memory.
- **Follow-up.** A backup's read waited up to two minutes for a holder whose disk had hung before the node was known to be unwell. It now looks at that every 5 s, and tries such a holder last.
  A disk that hangs only on reads is not found unwell, and can still cost that time.
- **Left.** [A frozen node at `--addr`](backup-waits-for-a-frozen-node.md).
- **Tests.** `TestABackupGoesOnBesideADiskThatHangsAsItBegins`, `TestARestoreGoesOnBesideAHungDisk` and `TestAHungDiskCostsARestoreOfManyDaysOneWait`.
