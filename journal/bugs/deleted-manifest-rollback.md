# The files of a backup whose manifest was deleted passed for ones that were never erased

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). b277ae0 has it too.
- **How it showed.** The manifest of the only backup after a purge was deleted, and the site was put back. Later backups said `whole`, and lacked the tenant.
- **Cause.** A backup of which only files of rows were left did not count as one whose purges could not be read.
- **Fix.** It now does, so its files serve only as last copies.
- **Cost.** What that backup had copied is copied again.
- **Test.** `TestBackupsOfASiteThatWasPutBackHaveTheRowsThatHadBeenPurged`.
