# A flush or merge held a series' whole day

Also known as `long-series-oom-loop`.

- **Found by:** two independent tests, of repair and of writes.
- **Showed as:** 20 million rows that take under 1 MB on the disk took 1,250 MiB to merge, with a budget of 256. Under a limit, all three replicas were killed after every restart.
- **Cause:** a flush, a merge, its check, an erase and a sift each decoded a series whole. Steps were sized in encoded bytes.
- **Fix:** `Writer.Extend` takes a series in runs. A merge reads whichever input's page comes next, and writes the rows that precede all unread ones. The others use `Contents.Runs`.
  A head keeps rows in order of arrival, so a flush picks the next 131,072 in each pass over a long column. A page ends at 512 KiB of extras, since those can compress a thousandfold.
  Steps with long blocks take turns, and a wave of a flush is bounded in bytes.
- **Cost:** 8 bytes for each series in a head. A long column is decoded once for each run.
- **Result:** the merge above peaks at 79 MiB.
- **Tests:** `TestKnownAFlushOfOneLongSeriesKeepsToTheBudget`, `TestKnownAMergeOfOneLongSeriesKeepsToTheBudget`, `TestALongSeriesIsYieldedInShortRuns`, `TestRunsAreBoundedInDecodedBytes`,
  `TestLongSeriesThatOverlapAreMergedExactly`.
