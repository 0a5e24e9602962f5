# An import dropped the external label `__replica__`

- **Found by** an independent test of imports, and again as `import-drops-replica-label`.
- **How it shows.** A pair's rows went into one series, and a rate of 1 was 6,778.
- **Cause.** Every external label that began with two underscores was taken for one of Mimir's.
- **Fix.** Mimir's five are dropped by name.
- **Cost.** None.
- **Test.** `TestAnImportGivesTheLabelsThatRemoteWriteWould` and `TestRandomBlocksImportExactly`.
