# `expire --superseded` deleted the only copy of what a rollback had taken

- **Found by** an independent test of backups.
- **How it showed.** A site was put back past a purge, and backed up. `expire --keep 1 --superseded` ran before the restore, deleted every row that was saved since the snapshot, and exited 0.
- **Cause.** A last copy was a file with writes in a gap of the newest backup. A site that is put back forgets its later writes, so they are in no gap.
- **Fix.** A superseded history stays while a plain restore would take rows from it that neither history has purged. The command then exits 1.
- **Cost.** Purged rows stay with it, until the others are restored and backed up, or for one retention. Rows that a restore gives under new ids, after an undone purge, keep it for that retention too.
- **Tests.** `TestASupersededHistoryStaysUntilWhatARollbackTookIsRestored`, `TestASupersededHistoryDoesNotStayForPurgedRows`, and on real processes `TestNightlyBackupsGoOnAfterASiteIsPutBack`.
