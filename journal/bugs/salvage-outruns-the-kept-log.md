# Salvage did not take a bad part's rows from a large log

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** With 200,000 series, salvage gave only the good blocks of a part, although the log had every row.
- **Cause.** `Store.Refill` gives nothing during a replay. A node tries again, and salvage did not.
- **Fix.** Salvage waits for the replay in `Store.ReadWholeLog`, and calls that again after it has found a bad block.
- **Cost.** None.
- **Tests.** `TestSalvageTakesABadPartsRowsFromALogThatIsSlowToReplay`.
