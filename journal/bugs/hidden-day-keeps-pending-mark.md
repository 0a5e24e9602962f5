# A day that was hidden amid a restore keeps its mark

Open, and new in 0.7.1.

- **Found by** an independent test of the fixes to backups.
- **How it shows.** A restore into a rolled-back site is killed, and its oldest day is hidden before it is resumed. Under a longer retention the day is still marked as to come, and restoring a newer backup leaves that until `restore --abandon`.
- **Cause.** A restore lifts no mark of a hidden day, and [a later backup no longer lifts another's](older-restore-ends-unended-marks.md). That fix stays, since it ended a short answer.
- **Fix.** None has been tried.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestALaterBackupEndsTheMarkOfADayThatWasHiddenMeanwhile`.
