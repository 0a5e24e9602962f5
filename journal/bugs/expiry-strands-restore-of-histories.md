# A restore of two histories cannot end once one of them has expired

Open.

- **Found by** an independent test of backups.
- **How it shows.** The restore is killed, and `expire --superseded` deletes the old history. The resumed restore gives all rows, but its marks stay until `restore --abandon`.
- **Cause.** It now reads one history, and so [sorts before its own marks](named-backup-lifts-other-history.md).
- **Fix.** None has been tried. The restore would have to know that the expired history had no rows which it lacks.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestARestoreOfSeveralHistoriesEndsAfterOneHasExpired`.
