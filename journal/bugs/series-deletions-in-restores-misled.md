# Two commands misled an operator who had deleted series

- **Found by** an independent test of deleting series. No release has them.
- **How it showed.** After a rollback, `repeat-purge` advised `delete --now` of the whole tenant if the backup had the deletion as still hidden. And `restore --tenant` did not say that the cluster hides restored series, although a restore of all tenants did.
- **Cause.** Both knew only of deletions that take all of a tenant's rows before some time.
- **Fix.** The first names `delete_series`, and the second reports those deletions.
- **Not chosen.** Repeating a hidden deletion under its old id, which would spare the corrected rows. It may have been undone after the backup, and would then purge rows that were sent since.
- **Test.** `TestNobodyIsToldToPurgeATenantForADeletionOfSeries` and `TestARestoreOfOneTenantReportsThatTheClusterHidesItsSeries`.
