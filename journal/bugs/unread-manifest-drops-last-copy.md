# A backup that could not read the last manifest dropped what a rollback had taken

- **Found by** an independent test of backups.
- **How it showed.** After `expire --keep 1` and a rollback, one backup met read errors on the manifest. It was `whole` with 10 of 5,010 rows, and the next expiry deleted the only copy of the rest.
- **Cause.** Only that manifest listed the files from before the expiry. The backup expected the cluster to supply their rows again.
- **Fix.** A backup that passes over the newest manifest reads those files' footers. Their writes count as stranded unless the cluster supplies them, so it copies them as it does any last copy.
- **Cost.** Such a backup reads the footer of each older file. It hands on none of the gaps that only the unread manifest lists. A file whose footer is unreadable too [fails it](unread-place-drops-last-copy.md).
- **Test.** `TestABackupThatCannotReadTheLastManifestKeepsWhatARollbackTook`.
