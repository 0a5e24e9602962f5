# A graph over a pair warns of counter resets where one server's does not

- **Found by:** an independent test of queries. It is open.
- **Shows as:** a graph of `histogram_count(sum(h))` warns of conflicting counter resets after one pod's restart. The same rows from one server give the same values, and no warning.
- **Cause:** an instant selector gets a pair as a series with one row for each step. The engine marks a row as a reset by the one before it, which is then a step earlier and not a scrape.
- **Why it is open:** that series would also need each row's predecessor in its twin, at a time that no step sees. That changes how every instant selector reads a pair, for a warning alone. It was not tried.
- **Test:** `TestKnownAPairDoesNotWarnOfAResetBetweenSteps`.
