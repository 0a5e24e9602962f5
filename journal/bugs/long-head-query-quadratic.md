# A query of a long series that was not flushed took quadratic time

- **Found by** an independent test of [long-series-query-memory](long-series-query-memory.md), whose fix caused it.
- **How it showed.** 16 s for 15 million rows of one series, against 5 before. The answer was right.
- **Cause.** A head keeps a series in order of arrival, and each run of 131,072 rows took a pass over all of it.
- **Fix.** One pass notes the times of each stretch of 64 chunks, and what decoding it starts from. A run decodes only the stretches that overlap it (`head/long.go`). Flushes and `verify` read in the same way.
- **Result.** `BenchmarkRunsOfALongSeries` reads 15 million rows in 0.7 s, against 8.7, on busy cores.
- **Cost.** One more pass for a series of a single run.
- **Second fix.** Rows in wholly random order, or all at one time, still took a pass for each run. Sorting them decoded would take the memory that runs are there to save.
  So if the stretches overlap by more than a run, their first rows serve as a sample, and one more pass deals all rows into piles of about 32,000, in the head's own encoding. A run then decodes only its piles.
  While it is read, such a series takes about twice its memory, and the copy is not counted.
- **Tests.** `TestTheRunsOfAShuffledSeriesDecodeItOnlyAFewTimes`, `TestTheRunsOfALongSeriesDecodeItOnlyAFewTimes`.
