# `verify` held a series' whole day, on all three replicas

- **Found by:** a review of the code, for the mistake behind [long-series-memory](long-series-memory.md).
- **Showed as:** with 288 MB of histograms in one series and 12 million floats in another, nodes with a budget of 256 MiB took 1,400 to 1,650.
- **Cause:** a call kept every block of its keys, and decoded each series whole to hash it by the hour. It was bounded in rows.
- **Fix:** a call is bounded in bytes too. A series is read a run of time at a time, and a long block is held only during its runs. A sum is of a hash of each row, so replicas may cut runs differently.
- **Cost:** a block of over 1 MiB is read twice.
- **Left:** where replicas differ, the rows of that series and hour are sent whole. So are a head's rows of one series, and all that share one timestamp.
- **Test:** `TestKnownAVerifyOfLongSeriesKeepsToTheBudget`, which peaks at 160 MiB.
