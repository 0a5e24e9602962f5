# A block with a repeated chunk lacked rows for ever

- **Found by** an independent test of imports.
- **How it shows.** All 480 rows were saved, and each run said that 120 were missing.
- **Cause.** The tally counted what the querier gave, which does not merge chunks.
- **Fix.** A series' chunks are merged, and each time counts once.
- **Cost.** None.
- **Test.** `TestARepeatedChunkIsSoundAndCountsOnce`.
