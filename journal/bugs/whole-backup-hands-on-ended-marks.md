# A whole backup hands on the marks of a restore that has ended

Open, and new in 0.7.1.

- **Found by** an independent test of the fixes to backups.
- **How it shows.** A rolled-back site lacks rows of a hidden day. Its restore is killed, a backup runs, control restarts, and the restore is finished. Later backups say that they are whole, but restoring one exits 1 and marks rows that are all there. In its own cluster, rule groups get a 503 too.
- **Cause.** [Hidden days now count](rollback-hidden-day-unmarked.md) towards whether a site is behind, and no restore gives them. So it stays behind, and each backup hands on the passing gaps of all days.
- **Fix.** None has been tried. Dropping the gaps of shown days, when only hidden ones are lacking, could drop a real doubt that the rollback erased. That would be a short answer.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestAWholeBackupHandsOnNoMarkOfARestoreThatHasEnded`.
