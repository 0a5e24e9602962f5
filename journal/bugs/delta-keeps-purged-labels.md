# Label files kept a purged tenant's labels

- **Found by** a trial on real processes for deltas, before any release had them, and then by reading the code for whole files, which 0.6.0 has too.
- **How it showed.** A node was down during `tenants delete --now`, with the tenant's rows in its log. It returned, and flushed them together with other tenants' later rows. The rows were erased, but the delta still listed their labels.
  So did a whole file that a node wrote before it heard of the purge. No query returned them.
- **Cause.** A file was discarded only if the purge covered all of a section's times, and those are the times of all its tenants. The exception was meant for a tenant that was reopened on the day of its purge.
- **Fix.** There is one rule and no exception: a file is discarded if a section lists the tenant and begins before the purge's line. It asks only what the file says, so it applies alike to deltas, whole files, a peer's offers and the files found at a start.
  A reopened tenant's series get sections of their own, which begin at the line. The writer first checks that the part has no earlier rows, and otherwise waits for the eraser.
- **The other option** was to record in each file the purges that its writer knew of. That changes the format, must follow each copied section, and itself keeps the tenant's name.
- **Cost.** The deltas that need a discarded one go too, so that shard's open day is scanned until it has been indexed again. A file that 0.6.0 wrote for the day of a reopening is written again once.
- **Tests.** `TestALabelFileWrittenInIgnoranceOfAPurgeIsReplaced`, which failed before the fix, and `TestAReopenedTenantIsIndexedOnceWithoutItsPurgedSeries` each have a planted bug.
  There are also `TestADeltaThatSpansAPurgeCountsAsHavingItsLabels` and `TestNoFileIsMadeFromAPartWithUnerasedRows`.
