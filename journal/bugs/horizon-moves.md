# A `whole` backup lacked days that were hidden while it ran

- **Found by** an independent test of backups.
- **How it showed.** The retention was shortened during a backup, which then restored 3,335 of 6,000 rows.
- **Cause.** Each survey raised its first day to the node's present horizon, and the manifest kept the old one.
- **Fix.** Surveys go on down to the purge line. Afterwards the members confirm the lines, and the backup goes round again if its first days were purged or older ones are open.
- **Cost.** One more poll of every shard.
- **Test.** `TestABackupKeepsTheHorizonWithWhichItBegan`, `TestABackupWhoseFirstDaysArePurgedBeginsLater`, `TestABackupHasARowOfAReopenedDay`.
