# After a site was put back, the next backup dropped a reopened tenant's rows of the purge's day

- **Found by** an independent test of backups. It came with [an earlier fix](rollback-reuses-erased-files.md). b277ae0 keeps these rows, and loses all of the tenant's from before the purge.
- **How it showed.** A tenant is purged, reopened, written to and backed up. The site is put back to before the purge, and backed up before anything is restored.
  That backup says `whole`. Its restores give the other tenants' rows from after the cold copy, but not this tenant's of the purge's day, and mark nothing. Once the earlier backup expires, none gives them.
- **Cause.** The erased file is listed without the tenant's keys. The cluster does not know the later writes, so nothing copies them again and no gap is named.
  A restore [gives such rows under new ids](restore-erased-after-rollback.md) only from a backup that still records the purge.
- **Fix.** That backup begins a new [history](../backup-histories.md). The old one stays for one retention, and a restore of the newest backup takes from it the writes that it lacks.
- **Test.** `TestTheRowsFromAfterAPurgeOutliveASiteThatIsPutBack`.
