# After a site was put back, restoring the newest backup locked a purged tenant's rows out

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). b277ae0 has it too.
- **How it showed.** A backup from after the purge was restored into the site. A restore of one from before it then said that the cluster had the rows, and answers were short and unmarked.
- **Cause.** The erased files were given under their old write ids, so the cluster held those writes without the tenant's rows.
- **Fix.** A restore into the same cluster compares the backup's purges with the cluster's, and gives no erased file for a revived tenant's keys. That tenant's rows from later on the day of the purge are given under new ids.
- **Cost.** Such a restore fills no hole on those keys, even on a day when the tenant had no rows. That takes a backup from before the purge.
- **Test.** `TestASiteThatWasPutBackTakesNoErasedFileForWhole` and `TestASiteThatWasPutBackIsGivenTheRowsFromAfterThePurge`.
