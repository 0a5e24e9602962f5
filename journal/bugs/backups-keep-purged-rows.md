# Backups kept a deleted tenant's rows until their days expired (R23)

- **Found by** a review of the records.
- **How it showed.** After `tenants delete --now`, two backups and `expire --keep 2`, the place still had the tenant's rows.
- **Cause.** Each backup reused the files of the last.
- **Fix.** A backup looks for purged rows in the files that it would reuse, and writes a copy without them. It changes and deletes nothing, so expiry is as it was:
  the old file goes with the last backup that lists it. Only a purge counts, which cannot be undone.
- **Cost.** Once a tenant has been purged, each backup reads the footer of every file from before that time. A replaced file is in the place twice until the old backups expire.
- **Rejected.** Copying those writes from the cluster again, which may have lost them. Rewriting the files of kept backups, which would leave no way back from a mistaken deletion.
- **Went wrong.** At first a file that could not be read was dropped, and its writes asked of the cluster. An independent test of the fix had S3 fail reads for some seconds while the place had the only copy,
  and the next expiry deleted that. Now a file goes only once its copy is written, and the backup says how many it could not read.
- **Tests.** `TestPurgedRowsExpireWithTheLastBackupFromBeforeThePurge`, `TestAFileThatCannotBeReadAfterAPurgeIsKept`, `TestADamagedFileWithPurgedRowsGoesOnceItHasFailedVerify`, and a case of `TestEveryOperationOnThePlaceMayFail`.
- **Also covers** `purge-drops-unread-backup-file`.
