# Rows that are sent again stay on the disk, in a part with a long series (partly fixed)

- **Found by:** an independent test of [the fix for long series](long-series.md), which caused it.
- **Showed as:** 108, 217 and 321 MiB on each node after the same backfill was run once, twice and three times. A restore into the same cluster did the same. Answers were right.
- **Cause:** a part whose longest block was over half of the limit was merged no further, and nothing asked whether two such parts have the same rows.
- **Fix:** on a finished day, such a part is paired with up to three that overlap it in time (`compact/copies.go`). Their long series are merged on trial, and the parts are merged if each stays within the limit.
- **Result:** the backfill above took 108 MiB each time in one run. In another, on busy cores, it took 108, 173 and 178, which its script still counts as the bug. Its flushes were probably cut at other rows.
  Seven sendings that are each cut at other times take 2.1 times one.
- **Cost:** a long series is merged twice. Parts that overlap and are not copies are tried again after each start.
- **Left open:** copies that are cut differently overlap at their edges, and those that came in another order do not collapse at all. A part must have every row of its writes,
  so dropping a copy takes one part that has both, and so a longer block. A merge that cuts by time would need claims that can say so, which changes every format with an extent.
- **Tests:** `TestCopiesOfALongSeriesCollapse`, `TestCopiesThatAreCutAtOtherTimesDoNotPileUp`, `TestKnownALongSeriesThatIsSentTwiceIsStoredOnce`.
  `TestKnownCopiesOfALongSeriesInAnotherOrderCollapse` is expected to fail.

## Why no planner can do better

That test sends a series in four stretches of time, and again as four interleaved combs. Each comb shares rows with each stretch. A write's rows of one series lie in one part,
so the only layout without duplicates has all eight in one block. Its size is that of the whole series, and the limit on blocks is what keeps merges, backups and restores [within memory](long-series-memory.md).
Closing this takes parts with several blocks for one series, which 0.7.0 cannot read, and so a new cluster version.

## Tried without a new format

| Attempt | Outcome |
|---|---|
| Merge any two long parts that share rows, whatever the size of the result | Built, and dropped. The test above passes, with a block of 8.3 MiB against a limit of 4. With 16 stretches and combs the block has 33 MiB, and an eighth of the rows are still there twice. Merges, erasures and backups hold a block whole, so it trades space for a crash |
| Cut a part by time, and give each piece the writes that its time bounds place there | Only reasoned. Bounds are kept by the quarter hour, and a comb spans them all. Bounds that are [too narrow](old-bounds-stay-narrow.md) would give short answers |
