# Blocks that were never sent were recorded as imported

- **Found by** an independent test of imports.
- **How it shows.** The horizon passed two blocks during a run. With a longer retention, the next run found nothing to do.
- **Cause.** An empty tally passed for a whole block, and the record's key had the horizon of the plan.
- **Fix.** Such a block is passed over as too old. The key has the range that was sent. Each line also has a digest of what was read back, which a later run checks, so the record does not outlive a rollback. Lines of 0.7.0 have none, and count for nothing.
- **Cost.** See [checking an import](../checking-an-import.md).
- **Test.** `TestAnImportRecordsNoBlockThatExpiredBeforeItsTurn` and `TestAnImportsRecordDoesNotOutliveARollback`.
