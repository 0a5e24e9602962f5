# A file with rows from after a `reopen` passed for one that was never erased

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). b277ae0 has it too.
- **How it showed.** A tenant was purged, reopened, written to and purged again, with a backup after each purge. The site was put back to before both. Later backups said `whole`, and lacked its first rows.
- **Cause.** The revival reached to the later purge, and any row before that was taken as proof that a file was whole.
- **Fix.** A backup that finds a purge undone reads all remaining manifests, and records a revival for each of their purges too.
- **Cost.** Those manifests are read once.
- **Test.** `TestARowFromBetweenTwoPurgesDoesNotPassForThoseBefore`.
