# A missing file of chunks put one series' rows into another

- **Found by** an independent test of imports.
- **How it shows.** The import exited 1, after it had saved half a million rows under the wrong labels.
- **Cause.** The library numbers the files by their place in the listing, and rows were sent as they were read.
- **Fix.** The whole block is checked first: the files' numbers, each chunk's checksum and times, and the count of rows. A block that has lost the tombstones that it counts fails too.
- **Cost.** See [checking an import](../checking-an-import.md).
- **Test.** `TestADamagedBlockImportsWholeOrFails`.
