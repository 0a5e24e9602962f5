# Restoring an older backup ends the marks of an interrupted restore

Open.

- **Found by** a review of the code, and shown by an independent test of backups.
- **How it shows.** A restore into a rolled-back site is killed. The site is backed up to another place, and that is restored. Then a backup from before the rollback is restored. An export gives 20 of 5,020 rows as whole.
- **Cause.** The second restore replaces the first one's marks with some that [sort before every backup](backup-amid-restore-marks-for-good.md).
- **Fix.** None has been tried. The marks would have to keep the first restore's rank, which a manifest's gaps do not store.
- **Test.** `TestKnownAnOlderBackupEndsNoMarkOfRowsStillToCome` is expected to fail.
