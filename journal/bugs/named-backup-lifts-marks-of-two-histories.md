# A restore of one backup lifted the marks of a restore of two histories

- **Found by** a review of the code.
- **How it showed.** A plain restore was interrupted, and was run again with `--backup` and the id in its marks. The rows that only the other history had were then missing and unmarked.
- **Cause.** The marks named the newest backup alone.
- **Fix.** They name it with a `+`, which sorts after that id. No record changes, so any control keeps them.
- **Left in 0.7.1.** A later backup that is named with `--backup` lifts them, as it does those of any earlier one.
- **Test.** `TestOneHistoryLiftsNoMarkOfARestoreOfSeveral`.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestALaterBackupLiftsNoMarkOfRowsThatItLacks`.
