# An import of short lines could get a 413

- **Found by** `TestImportsWaitForMemory`, which failed once on a loaded machine.
- **How it showed.** With a small `--write-memory-bytes`, an import that ran alone was refused as too large, though each line fitted many times.
- **Cause.** An import saved its rows after 50,000 of them, or when others kept it from more memory. If it first reached half of the budget by itself, that counted as final.
- **Fix.** That too makes it save what it has and go on. Only a line that alone needs more gets the 413.
- **Cost.** None.
- **Test.** `TestAnImportSavesItsLinesBeforeTheyOutgrowItsShare`.
