# A finished backup turned unfinished in a mirror of the place

- **Found by** an independent test of backups.
- **How it showed.** A tool that deletes nothing copied the place during a backup and after it. Or the first PUT of `ID.begun` arrived late. A restore then took the backup before, and exited 0.
- **Cause.** A backup was finished by deleting that file.
- **Fix.** It is finished by adding `ID.done`, which outranks `ID.begun`. That is still deleted, for earlier releases.
- **Cost.** One empty file for each backup.
- **Test.** `TestABackupStaysFinishedIfTheMarkOfItsBeginningComesBack`.
