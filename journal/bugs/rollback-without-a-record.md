# If a site was put back and the place had no record of the purge, backups could lack the tenant

- **Found by** a review of [the fix](rollback-reuses-erased-files.md) for places that have the record. b277ae0 has it too.
- **How it showed.** Backups say `whole`, and their restores lack the tenant's rows, unmarked. It takes a site that is put back to before a purge, and one of these:
  - The purge's only manifest is destroyed, and the next backup cannot get those rows from the cluster, so it takes the erased files as last copies. The test shows this one.
  - b277ae0 or earlier made the only backups after the purge, and was interrupted, or has also backed up the site that was put back.
  - It made them, and the tenants' rules have since been changed past the version in its manifest.
  - A backup that the purge overtook was interrupted, and one that began after it had finished before the purge.
- **Cause.** A file claims the same writes whatever was erased from it. Without the record, it has the bytes of a file whose writes had no rows of that tenant. In the last case the record is there, and is not read.
- **Tried.** Taking every cut of b277ae0 that has gone back for a purge [left holes after a plain `--undo`](narrowed-files-leave-hole.md). Refusing last copies that have no manifest would lose rows that only the place has.
- **Fix.** Each file names its own purges, and one that the cluster lacks begins a new [history](../backup-histories.md). No file of an earlier release is used again.
- **Test.** `TestBackupsOfASiteThatWasPutBackHaveTheRowsThatHadBeenPurged` and `TestAnErasedFileIsNoLastCopyOnceItsPurgeIsUndone`.
