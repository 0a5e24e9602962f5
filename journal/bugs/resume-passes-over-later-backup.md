# A resumed restore leaves a later backup's rows out, with no mark

Open, and new in 0.7.1.

- **Found by** an independent test of the fixes to backups.
- **How it shows.** A restore of two histories is killed. The site saves more rows, is backed up, and is put back to before those rows. The resumed restore ends its marks, and an export gives 5,010 of 5,110 rows as whole.
- **Cause.** It [takes the backup that the cluster awaits](backup-strands-restore-of-histories.md), and marks nothing for the later one.
- **Partial fix.** It used to exit 0. It now exits 1 and names the later backup, at the cost of one more survey of each shard. Answers stay short until that is restored.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestARestoreOfSeveralHistoriesResumesAfterABackup`.
