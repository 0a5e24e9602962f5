# A second region never showed corrected rows, and the restore exited 0

- **Found by** two independent tests.
- **How it showed.** An hour was deleted in both regions, as the manual said, and corrected in the first. The second lacked all 61 corrected rows, with no mark.
- **Cause.** A corrected row is exempt from one deletion, by its id. The second region's own call had another id. After a rollback, a repeated `delete_series` did the same.
- **Fix.** `stemma series repeat` gives a cluster a backup's deletions under their own ids. A restore reads the cluster's deletions back, and exits 1 if one takes a row that the source shows. [The design](../restores-and-deleted-series.md) has the options.
- **Cost.** A second region's round has a third command, with an admin token. Each restore reads the blocks that the target's own deletions may reach.
- **Test.** `TestCorrectedValuesOutliveARestoreAndARollback`, and `TestMarkSeeds`.

This was reported as `second-region-hides-corrected-rows`.
