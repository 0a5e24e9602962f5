# `verify` held all blocks of a long series whose rows came out of order

- **Found by:** an independent test of [the fix for `verify`](verify-long-series-memory.md).
- **Showed as:** about 410 MiB on all three replicas, with a budget of 256, for 328 MiB of one series that was sent in shuffled order.
- **Cause:** a block was let go only once the reading had passed its last time, so blocks that overlap in time were open together.
  Where sums differed, replicas also showed a whole hour of a series in one reply, whatever its size.
- **Fix:** long series [stay in their files](long-series-query-memory.md). A run takes a page of one copy at a time, and ends at an earlier time whenever it has grown too large.
  Rows of over 10 MiB are asked for again in two halves of the time.
- **Cost:** a large block is read twice, and a page once for each run that it overlaps.
- **Result:** 41 MiB.
- **Tests:** `TestKnownAVerifyOfAnUnorderedLongSeriesKeepsToTheBudget`, `TestVerifyComparesALongSeriesInStretches`.
