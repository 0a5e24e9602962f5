# A backup that a purge overtook claimed rows that it lacked

- **Found by** an independent test of backups.
- **How it showed.** `tenants delete --now` ran during `backup create`. The backup was `whole`, and dated before the deletion. It had the tenant's rows that were copied before the nodes erased them, and no others, so `restore --include-deleted` gave short answers with no mark.
- **Cause.** A part claims the same writes after an erase, and a backup took the purges only from its first outline.
- **Fix.** A backup compares the purges at its end with those at its start. If they differ it stays unfinished, and a new one begins with its files, less the purged rows. The third attempt finishes whatever happens, and lists the rows that were purged meanwhile as accepted losses.
- **Cost.** Such a backup reads its files' footers and copies those with purged rows within the place. The first attempt is listed as `unfinished` until it expires. A restore of a third attempt marks those tenants' old times even without `--include-deleted`.
- **Follow-up.** If only one node had heard of the purge by the backup's end, its erasing went unnoticed. But no purge begins until two members of most shards have stored its floor.
  So a backup now takes a floor that is not yet purged for a purge that has overtaken it. It still leaves out no row for a floor, which a rebuild [may overrule](backup-after-delete-now.md).
  While a purge cannot begin, each backup therefore makes three attempts, and lists those hidden rows as accepted losses.
- **Tests.** `TestABackupNamesAPurgeOfWhichNoMemberHasHeard`, `TestABackupThatAPurgeOvertakesBeginsAgain` and `TestABackupThatPurgesKeepOvertakingNamesTheirRows`.
