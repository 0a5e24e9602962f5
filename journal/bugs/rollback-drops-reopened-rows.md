# After a site is put back, the next backup drops a reopened tenant's rows of the purge's day (open)

- **Found by** an independent test of backups. It came with [an earlier fix](rollback-reuses-erased-files.md). b277ae0 keeps these rows, and loses all of the tenant's from before the purge.
- **How it shows.** A tenant is purged, reopened, written to and backed up. The site is put back to before the purge, and backed up before anything is restored.
  That backup says `whole`. Its restores give the other tenants' rows from after the cold copy, but not this tenant's of the purge's day, and mark nothing. Once the earlier backup expires, none gives them.
- **Cause.** The erased file is listed without the tenant's keys. The cluster does not know the later writes, so nothing copies them again and no gap is named.
  A restore [gives such rows under new ids](restore-erased-after-rollback.md) only from a backup that still records the purge.
- **Not fixed.** Listing the keys again would bring back the loss of the earlier rows. The backup would have to copy the later rows under new ids, and no time was left to test such a change.
- **Test.** `TestKnownABackupOfASiteThatWasPutBackKeepsTheRowsFromAfterThePurge`.
