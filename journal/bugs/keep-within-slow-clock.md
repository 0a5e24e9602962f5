# One backup made by a slow clock expired all before it

- **Found by** an independent test of backups.
- **How it showed.** `--keep-within 30d` deleted five backups that were seconds old.
- **Cause.** A backup was dated by the command's clock, and the expiry stopped at the first date that was too old, as if dates were in order.
- **Fix.** A backup is dated by the cluster's time. An expiry keeps everything from the oldest young backup on, by date or id, and measures ages from the earlier of its clock and the newest backup.
- **Cost.** When backups have stopped, those within the age of the newest stay.
- **Test.** `TestAWrongClockExpiresNoYoungBackup`, `TestABackupIsDatedByTheClustersTime`.
