# Restoring a backup of 0.7.0 lifted the mark of an accepted loss

- **Found by** an independent test of the fixes to backups.
- **How it showed.** The command of 0.7.0 backed up a rolled-back site. Restoring that ended the marks that an earlier backup had given, and 20 of 27 rows passed as whole.
- **Cause.** [Marking such a site as another cluster](rollback-restore-marks-too-little.md) let any later backup lift an earlier one's marks, but 0.7.0 hands on no forgotten loss.
- **Fix.** A backup that names no tenure sorts before those whose marks stand. It lifts them only by giving their very writes. Its own lasting marks keep its id, or the earlier backup would lift them.
- **Cost.** Other marks end only with a backup of this release.
- **Test.** `TestABackupOfAnEarlierReleaseLiftsNoLossThatItCouldNotHandOn`.
