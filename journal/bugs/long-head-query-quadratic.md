# A query of a long series that was not flushed took quadratic time

- **Found by** an independent test of [long-series-query-memory](long-series-query-memory.md), whose fix caused it.
- **How it showed.** 16 s for 15 million rows of one series, against 5 before. The answer was right.
- **Cause.** A head keeps a series in order of arrival, and each run of 131,072 rows took a pass over all of it.
- **Fix.** One pass notes the times of each stretch of 64 chunks, and what decoding it starts from. A run decodes only the stretches that overlap it (`head/long.go`). Flushes and `verify` read in the same way.
- **Result.** `BenchmarkRunsOfALongSeries` reads 15 million rows in 0.7 s, against 8.7, on busy cores.
- **Cost.** One more pass for a series of a single run.
- **Left open.** Rows in wholly random order, or all at one time, still take a pass for each run. They are larger, so a head is cut at fewer of them. Sorting them once would take the memory that runs are there to save.
- **Tests.** `TestKnownTheRunsOfAShuffledSeriesDecodeItOnlyAFewTimes`, `TestTheRunsOfALongSeriesDecodeItOnlyAFewTimes`.
