# Slow exports each held a whole long series

- **Found by:** an independent test of [the fix for long series in queries](long-series-query-memory.md).
- **Showed as:** 750 MiB on a node with a budget of 256, for 24 slow exports that each reached a series of 30 MB.
- **Cause:** an export that has begun to send cannot give way, so it asks for short pages. But a series was cut only past an eighth of the budget.
- **Fix:** an export's series is cut by time as soon as it is longer than the page that was asked for.
- **Cost:** such a series is decoded about three times, with a poll for each stretch. An export of series with 135,000 rows each takes about twice as long.
  One of 35 MB of histograms that came in shuffled order took 8 s.
- **Test:** `TestAStreamThatAsksForShortPagesGetsNoLongerStretch`.
