# A flipped bit in `meta.json` dropped half a block

- **Found by** an independent test of imports.
- **How it shows.** The import exited 0 with 3,865 of 7,200 rows.
- **Cause.** The block was cut to the times in `meta.json`, which has no checksum.
- **Fix.** Every chunk must lie within those times. A block that they put outside the import is read too, unless the time is round, is a parent's, or the block is over 31 days away.
- **Cost.** See [checking an import](../checking-an-import.md).
- **Test.** `TestADamagedBlockImportsWholeOrFails`.
