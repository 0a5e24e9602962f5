# An ended series' stale marker hid the series that an import joined to it

- **Found by** an independent test of imports.
- **How it shows.** With `--label pod=`, a pod that began 5 s before its forerunner's marker was absent until its next row.
- **Cause.** The marker was sent, and ended the joined series.
- **Fix.** A marker is left out if the latest row before it is another series'. The report says so. The first fix judged one block at a time, which missed a block that ends between the two, and Mimir's shards (`marker-across-blocks`).
  With `--label`, the blocks of the same time and of the five minutes before are now read too, even outside `--from` and `--to`. Without it, the old store joins those series itself. A neighbour that is not in the source has no say, and [one that cannot be read](unread-neighbour-sends-marker.md) fails the block.
- **Cost.** With `--label`, most blocks are read, and downloaded, once more. That was not timed.
- **Test.** `TestAnImportedStaleMarkerDoesNotEndTheSeriesThatIsJoinedToItsOwn` and `TestAStaleMarkerInAnotherBlockDoesNotEndAJoinedSeries`.
- **Not chosen.** Refusing the block, which an ordinary change of a target's labels would then make impossible to import.
