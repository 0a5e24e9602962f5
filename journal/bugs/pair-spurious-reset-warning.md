# A graph over a pair warns of counter resets where one server's does not

- **Found by:** an independent test of queries.
- **Shows as:** a graph of `histogram_count(sum(h))` warns of conflicting counter resets after one pod's restart. The same rows from one server give the same values, and no warning.
- **Cause:** an instant selector gets a pair as a series with one row for each step. The engine marks a row as a reset by the one before it, which is then a step earlier and not a scrape.
- **Fix:** each row of that series comes with the mark that it has in its own twin, so the engine does not work one out.
- **Cost:** an instant selector over a pair of histograms compares each row with the one before it, as it does for one server. A graph of `sum(h)` over pairs takes [about twice as long](../pairs.md#the-second-rule).
- **Test:** `TestAPairDoesNotWarnOfAResetBetweenSteps`.
