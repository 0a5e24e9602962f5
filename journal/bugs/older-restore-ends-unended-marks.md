# Restoring an older backup ended the marks of an interrupted restore

- **Found by** a review of the code, and shown by an independent test of backups.
- **How it showed.** A restore into a rolled-back site is killed. The site is backed up to another place, and that is restored. Then a backup from before the rollback is restored. An export gives 20 of 5,020 rows as whole.
- **Cause.** The second restore replaced the first one's marks with some that [sorted before every backup](backup-amid-restore-marks-for-good.md).
- **Fix.** A gap of rows that are still to come names the backup that is being restored, and its marks bear that id again. If it names none, they bear the id of the backup that has the gap.
  Also, a later backup that was not ahead of its site no longer takes another restore's marks as a sign that it is. So it lifts none.
  A first form of that went by the tenure alone, and a second test defeated it by restarting control.
- **Cost.** If a node of 0.7.0 made the second backup, its marks need `restore --abandon` after the first restore has ended.
- **Tests.** `TestAnOlderBackupEndsNoMarkOfRowsStillToCome` and `TestABackupToAnotherPlaceEndsNoMarkOfARestoreThatBeganAfterIt`.
