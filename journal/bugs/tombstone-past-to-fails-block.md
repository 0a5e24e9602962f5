# A block with a tombstone could not be imported in part

- **Found by** an independent test of imports.
- **How it shows.** With `--from` and `--to`, a sound block failed with an index out of range.
- **Cause.** The library's querier adds the range to the tombstones, and panics on some lists.
- **Fix.** The import reads whole chunks, and applies the range and the tombstones itself.
- **Cost.** None.
- **Test.** `TestRandomBlocksImportExactly`.
