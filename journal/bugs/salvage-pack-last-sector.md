# A bad last sector of a pack cost an intact part

- **Found by** an independent test of the fixes to backups.
- **How it showed.** With a read error in the 512 bytes that end a pack, salvage gave 5,280 of 5,760 intact rows.
- **Cause.** The search for a pack's parts gave up 4 KiB around an error, which reaches back over both tables into the last part's footer.
- **Fix.** It gives up 512 bytes at a time.
- **Cost.** Up to 256 reads of one pack may fail, in place of 32.
- **Test.** `TestABadLastSectorCostsNoPart`.
