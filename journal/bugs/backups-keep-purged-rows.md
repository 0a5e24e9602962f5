# Backups kept a deleted tenant's rows until their days expired (R23)

- **Found by** a review of the records.
- **How it showed.** After `tenants delete --now`, two backups and `expire --keep 2`, the place still had the tenant's rows.
- **Cause.** Each backup reused the files of the last.
- **Fix.** A backup looks for purged rows in the files that it would reuse, and writes a copy without them. It changes and deletes nothing, so expiry is as it was:
  the old file goes with the last backup that lists it. Only a purge counts, which cannot be undone.
- **Cost.** Once a tenant has been purged, each backup reads the footer of every file from before that time. A replaced file is in the place twice until the old backups expire.
- **Rejected.** Copying those writes from the cluster again, which may have lost them. That is done only for a damaged file. Rewriting the files of kept backups, which would leave no way back from a mistaken deletion.
- **Tests.** `TestPurgedRowsExpireWithTheLastBackupFromBeforeThePurge`, `TestTheRowsOfADamagedFileWithAPurgedTenantComeFromTheCluster`, and a case of `TestEveryOperationOnThePlaceMayFail`.
