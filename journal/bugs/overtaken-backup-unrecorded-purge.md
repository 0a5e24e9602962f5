# A backup that a purge overtook, and that was killed, left erased files with no record

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). b277ae0 has it too.
- **How it showed.** The site was then put back to before the purge. Later backups said `whole`, and lacked a quarter of the tenant's rows.
- **Cause.** `ID.begun` had only the purges of the backup's first outline.
- **Fix.** A holder sends the purges that it knows of with the rows. The backup writes any new one to `ID.begun` before it stores those rows.
- **Cost.** One more field in the reply to a read.
- **Test.** `TestAnInterruptedBackupHasRecordedThePurgeThatOvertookIt`.
