# A series with over 256 MiB in a day could never be repaired or backed up

Also known as `huge-block-no-repair`.

- **Found by:** two independent tests, of repair and of writes.
- **Showed as:** a day's final merge made one block of 343 MB. A wiped node's every fetch failed with "the blocks asked for are over the limit", and `backup create` exited 1.
- **Cause:** a block ends only between keys, nothing bounded a series in a part, and a block had to travel in one message.
- **Fix, for new rows:** a head is flushed once a series has half of `Store.MaxSeriesBytes`, and a merge takes only layers whose longest blocks add up to no more than all of it.
  The index does not list those sizes, so a merge that finds them too large in the footers is planned again. No row is refused.
- **Fix, for stored blocks:** repair fetches a block of over 4 MiB in ranges, straight to the disk, and checks it at the end. The scrub, and those who read only a block's labels,
  stream it too. A backup, a restore and a salvage carry it whole, in a body that may now have 4 GiB.
- **Cost:** a cell with such a series keeps a layer for each 16 to 32 MiB of it, and for each 4 to 7 MiB with a budget of 256 MiB. A fetch of a long block that fails starts
  that block again. A block over the limit is not sifted, so more may be copied than is wanted. Messages gain a range, and the call `repair.verify`.
- **Left:** a stored block of over 4 GiB was repaired, but not backed up or salvaged. That is [fixed in part](block-over-4-gib.md).
- **Rejected:** letting a key span blocks changes the format and every reader. Giving each long series a part of its own makes a file for each series where many are long.
  A fixed limit of 4 MiB would leave a backfill of histograms in thousands of layers.
- **Tests:** `TestKnownASeriesOfOver256MiBInADayIsRepaired`, `TestKnownABlockOfOver256MiBIsRestoredRepairedAndBackedUp`, `TestAMergeStopsAtTheLimitOfOneSeries`,
  `TestAHeadIsFlushedOnceASeriesIsLong`, `TestALongBlockIsCopiedInRangesAndVerifiedAtTheEnd`.
