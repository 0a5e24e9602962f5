# After one backup, an interrupted restore of two histories could not end

- **Found by** an independent test of the fixes to backups. It was a regression of [one of them](older-restore-ends-unended-marks.md), and was never released.
- **How it showed.** The marks made the next backup partial, so `restore PLACE` was refused. No restore by name lifted them, and rule groups got a 503.
- **Cause.** Only a restore with no `--backup` [sorts late enough](named-backup-lifts-other-history.md) to end those marks.
- **Fix.** If the newest backup is refused and lists rows that are still to come, such a restore resumes the one of several histories that the cluster awaits.
- **A bug in that fix,** from another such test. It passed over the newest backup in silence, though a second rollback may have taken its rows. It now exits 1 and names it if the site lacks any: `TestAResumedRestoreTellsOfALaterBackupsRows`.
- **Cost.** One more survey of each shard.
- **Test.** `TestARestoreOfSeveralHistoriesResumesAfterABackup`.
