# A row that came both live and in a block was stored twice

- **Found by** an independent test of imports.
- **How it shows.** An export had 40 histograms for 20.
- **Cause.** A chunk does not keep empty buckets, starts or the type of a stale marker as they were sent, so the two rows differed.
- **Fix.** The import first reads what the cluster has in the block's time, and sends a row that has an equal there in that form. [Skipping it was wrong](import-confirms-unsaved-rows.md). A live row that arrives after the import can still be stored beside it, and PromQL counts those once.
- **Cost.** See [checking an import](../checking-an-import.md).
- **Test.** `TestAnImportRepeatsNoRowThatCameLive`.
- **Not chosen.** Giving live histograms one form would break the promise that values are kept bit for bit.
