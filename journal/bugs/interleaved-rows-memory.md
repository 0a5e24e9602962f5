# An import's memory grew with the rows that the cluster had

- **Found by** an independent test of [the check of imports](../checking-an-import.md). It was never released.
- **How it shows.** With every other row already stored, a block of 40 million rows took 730 MiB, and 72 into an empty tenant.
- **Cause.** The rows that the cluster has were kept as one interval for each run.
- **Fix.** They are kept as one bit for each row, in lines of the export that lack any.
- **Cost.** None.
- **Test.** `TestARepeatedChunkIsSoundAndCountsOnce` checks the bits. It does not measure memory.
