# An import of blocks confirmed rows that were on one disk

- **Found by** an independent test of clients. It came with the fix of [overlap-stores-histograms-twice](overlap-stores-histograms-twice.md), and was in no release.
- **How it shows.** Two of three disks were full, and an import failed. Its rerun sent nothing and exited 0. The third disk was then lost, and a whole answer had 0 of 1,000 rows.
- **Cause.** The import skipped each row that an export showed. An export also shows the rows of failed writes, which any node may drop.
- **Fix.** Every row of a block is sent, so only a write's reply confirms one. A row that the cluster shows with a histogram or a start is copied from the export, bit for bit, and so is still kept once. The copies wait in a temporary file, since a tenant's rate could stall the export until it is cut off.
- **The kind.** The record had the same flaw: after a rollback, failed writes could make its digest match again. A run now revokes the lines of the blocks that it will send, and fsyncs that first.
- **Cost.** Not measured. A rerun sends its unrecorded blocks whole, as 0.7.0 did. A block whose series already have rows, with histograms or starts, takes one more export and room in `TMPDIR`. Plain floats no longer need that export before they are sent.
- **Test.** `TestAnImportTakesNoRowForSavedBecauseAnExportShowsIt` and `TestFailedWritesDoNotReviveAnImportsRecord`.
- **What remains.** A recorded block was confirmed once. If a rollback then loses it, and failed writes from elsewhere bring back exactly its rows, the record is believed. Those can come from a run with another record, or with other labels or times. `TestKnownFailedWritesOfAnotherRunReviveAnImportsRecord` shows the first, with an empty tenant for the rollback.
