# A restore turned a backup's gaps into short answers that looked whole

- **Found by** an independent test of backups.
- **How it showed.** After a restore of a partial or damaged backup, or of one with an accepted loss, queries had 240 of 480 rows and no mark.
- **Cause.** Gaps and damage were only printed.
- **Fix.** A restore into another cluster has control record them as marks: accepted losses that name the source, the backup, the tenant and the keys. A gap now lists its writes where they are known, so nothing is marked that the cluster has, and an older backup with those writes lifts the mark as a later one does.
- **Cost.** A marked shard cannot be joined to its neighbour. A doubt's mark is lifted only by a later backup.
- **Test.** `TestWhatABackupLacksIsMarkedUntilABetterOneIsRestored`, `TestEveryOperationOnThePlaceMayFail`.
