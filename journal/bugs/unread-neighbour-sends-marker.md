# An import sent a stale marker while the neighbouring block could not be read

- **Found by** an independent test of [the fix for markers across blocks](stale-marker-hides-joined-series.md).
- **How it shows.** With `--label`, S3 fails one block for a moment, or `TMPDIR` is full. The next block's marker is saved, and hides the joined series until its next row.
- **Cause.** The error was ignored, so that a damaged block would not stop its neighbours.
- **Fix.** A block whose markers depend on an unread one fails, with nothing sent, and names it.
- **Cost.** With `--label`, a damaged block must be moved away before the blocks of the same time and just after it can be imported.
- **Test.** `TestAStaleMarkerWaitsForANeighbourThatCannotBeRead`.
