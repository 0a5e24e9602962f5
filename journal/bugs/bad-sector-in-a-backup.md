# One bad sector stopped every restore, and later backups said `whole`

- **Found by** an independent test of backups.
- **How it showed.** `verify` failed without marking the file, the next backup reused it, and restores stopped at it each time.
- **Cause.** A read error was always taken to pass, and a file was read in one piece.
- **Fix.** An error that repeats is damage to that file. A server's refusal counts only if the manifest can still be read. Unreadable sectors are found by halving, and cost only their blocks. `verify` marks what it has found even if it is stopped.
- **Cost.** A bad file is read three times, and then up to 64 more reads may fail.
- **Test.** `TestAFileThatCannotBeReadIsDamaged`, `TestABadSectorCostsOnlyItsBlocks`, `TestAPlaceThatIsAwayHasNoDamagedFile`.
