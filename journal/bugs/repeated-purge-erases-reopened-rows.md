# The runbook for a rolled-back site erased what a reopened tenant had saved

- **Found by** an independent test of backups.
- **How it showed.** After a rollback, `delete --now` and `reopen` were repeated. The restore exited 0 without the rows from after the first reopening, and the next backup took them out of the place.
- **Cause.** A deletion purges up to the present, and nothing could name the first one's floor. Nor could anything tell a repeated deletion from a second one.
- **Fix.** `tenants repeat-purge` takes the floors from the place. For an operator who repeats the deletion all the same, a rule lists the floors at which its tenant was reopened.
  If a backup has rows above a floor that this list skips, a restore exits 1, the next backup begins a new history, and the old one stays for a retention even under `--superseded`.
- **Rejected.** An optional floor on `delete --now`. An earlier node or control would ignore it, and purge up to the present. It refuses a new path and a new action.
- **Cost.** Up to 16 numbers in the rule of a deleted tenant, and in each manifest. One full backup after such a mistake.
- **Left.** A floor never falls, so rows that a repeated deletion has overrun can be restored only into another cluster.
- **Tests.** `TestADeletionThatIsRepeatedAfterAPutBackCostsNoLastCopy`, `TestASecondDeletionErasesWhatWasSavedSinceTheFirst`, `TestARepeatedPurgeSparesTheRowsAfterItsFloor` and `TestABackupRecordsWhereATenantWasReopened`.
