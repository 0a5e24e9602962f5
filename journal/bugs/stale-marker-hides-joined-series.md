# An ended series' stale marker hid the series that an import joined to it

- **Found by** an independent test of imports.
- **How it shows.** With `--label pod=`, a pod that began 5 s before its forerunner's marker was absent until its next row.
- **Cause.** The marker was sent, and ended the joined series.
- **Fix.** A series' last marker is left out if another of its block, with the same labels, has begun by then. The report says so. Blocks are judged one at a time, so a marker is still sent if a block ends between it and the other series' first row.
- **Cost.** None.
- **Test.** `TestAnImportedStaleMarkerDoesNotEndTheSeriesThatIsJoinedToItsOwn`.
- **Not chosen.** Refusing the block, which an ordinary change of a target's labels would then make impossible to import.
