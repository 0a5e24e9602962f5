# `--include-deleted` gave nothing, or deleted rows

- **Found by** an independent test of backups.
- **How it showed.** Of two backups from before and after a purge, whichever was restored second either gave nothing or replaced the tenant's 300 rows with none.
- **Cause.** An erased part claims the same writes as before. Both backups therefore got the same new write ids, for different rows.
- **Fix.** If a restore keeps rows that the backup's own cuts cover, the backup's id enters the new ids.
- **Cost.** Restoring a second backup with that flag sends the days with deletions again. Equal rows are still stored once.
- **Test.** `TestBackupsShareWriteIDsOnlyIfTheyHaveTheSameRows`.
- **Later.** A review of the code found that the cuts may not show a purge: d3e39d4 took them from one node before the copy, and a partial backup's may be old.
  With the flag, such a backup's id now always enters the new ids. So does that of a cluster with no rules, which looks the same. `TestABackupThatMayHaveMissedADeletionSharesNoWriteIDs` shows it.
- **Tried first.** Deriving the ids from the backup's cuts was rejected on paper: nodes erase some time after the cut is made, so equal cuts do not mean equal rows.
