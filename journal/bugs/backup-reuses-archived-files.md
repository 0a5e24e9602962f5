# A backup reused archived files, and said `whole`

- **Found by** a review of the code, and then shown with MinIO behind a proxy that answers as S3 does for `GLACIER`.
- **How it showed.** With half of the place's files archived, `backup create` copied nothing and said `whole`. Its restore left out those files.
- **Cause.** A listing has an archived object with its size, and its storage class was dropped.
- **Fix.** `create`, `list`, `expire` and `restore` read one byte of each file whose class is not known to be always readable. One that fails is a fault, like a missing one.
  A file whose writes the cluster has lost stays in the new backup, which is then damaged. The same now goes for a file that cannot be looked up.
- **Cost.** A request for each such file, twice in a backup. None for `STANDARD` and the infrequent-access classes.
- **Rejected.** Going by the class alone: it is the same for an object that was brought back, and for one that `INTELLIGENT_TIERING` has archived.
- **Went wrong.** At first, 17 failures of another kind were taken for an outage. An independent test of the fix showed that a tier which was away then stopped every command.
- **Tests.** `TestABackupWithAnArchivedFileIsNotWhole`, `TestAnArchivedLastCopyOutlivesExpiries`, `TestATierThatIsAwayStopsNoCommand`, `TestAListingSaysWhichObjectsMayBeInAnArchive`.
- **Also covers** `cold-files-stop-every-command`.
