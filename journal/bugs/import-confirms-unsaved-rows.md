# An import of blocks confirmed rows that were on one disk

- **Found by** an independent test of clients. It came with the fix of [overlap-stores-histograms-twice](overlap-stores-histograms-twice.md), and was in no release.
- **How it shows.** Two of three disks were full, and an import failed. Its rerun sent nothing and exited 0. The third disk was then lost, and a whole answer had 0 of 1,000 rows.
- **Cause.** The import skipped each row that an export showed. An export also shows the rows of failed writes, which any node may drop.
- **Fix.** Every row of a block is sent, so only a write's reply confirms one. A row that the cluster shows with a histogram or a start is copied from the export, bit for bit, and so is still kept once. The copies wait in a temporary file, since a tenant's rate could stall the export until it is cut off.
- **The kind.** The record had the same flaw: after a rollback, failed writes could make its digest match again. A run now revokes the lines of the blocks that it will send, and fsyncs that first.
- **Cost.** Not measured. A rerun sends its unrecorded blocks whole, as 0.7.0 did. A block whose series already have rows, with histograms or starts, takes one more export and room in `TMPDIR`. Plain floats no longer need that export before they are sent.
- **Test.** `TestAnImportTakesNoRowForSavedBecauseAnExportShowsIt` and `TestFailedWritesDoNotReviveAnImportsRecord`.

## Failed writes of another run

A recorded block was confirmed once. If a rollback then lost it, and failed writes of a run with another record, labels or times brought back exactly its rows, the record was believed.

- **Cause.** The digest of an export cannot tell saved rows from unsaved ones.
- **Fix.** Saved rows go only with a rollback of the site, which begins a new tenure of control, or with a loss, which makes the export partial. `/api/v1/status/retention` now names the tenure. A line of the record has the one from before its rows were sent,
  and is compared with the one from after the export. No line is believed over a partial export, or through a node that names no tenure.
- **Other options.** Believing no record is right, but makes a long import start over after any interruption. An export of saved rows only would need two members to hold each write, which no read checks today.
- **Cost.** After all of control has restarted, a rerun sends every block again. So does the first rerun of an import of 0.7.1. Checking a line takes one more small request.
- **Test.** `TestFailedWritesOfAnotherRunDoNotReviveAnImportsRecord` rolls a real site back, and in a second case loses every part and accepts that. It replaces a test in which an empty tenant stood for the rollback, and which so had no new tenure.
