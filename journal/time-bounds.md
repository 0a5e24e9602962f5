# Time bounds for missing writes

**Problem.** An extent says which writes are missing but not when their rows lie. Without that, one lost write refuses every query
on its shard for the whole day, the alerts on the last five minutes included. The bounds must outlive the rows, merge between
replicas in any order, and never say too little.

| Option | |
|---|---|
| None | Refuses 1,440 minutes for any gap |
| Lowest and highest time for each write | Exact, but an entry for each of 86,400 writes a stream. Not built |
| Times for each run of ids | Runs join and split as gaps close, so the bounds soon span the day. Not built |
| For each slot of time, the lowest and highest sequence number | Bounded, and merging is min and max. Built |

One stream, a write a second for a day, of which 60 in a row are missing at noon. Each cell is the minutes of the day for which a
query is refused:

| Slot | Bytes | In order | 1% up to 10 min late | 0.01% from any earlier time |
|---|---|---|---|---|
| 1 min | about 7,000 | 2 | 3 | 5 |
| **15 min** | 565 | 15 | 15 | 60 |
| 60 min | 147 | 60 | 60 | 180 |

Bounds travel with known and are kept for 90 days, so minutes cost twelve times the bytes to narrow something that is rare and
usually heals in seconds. Fifteen minutes won. A full cell of three streams is 1,780 bytes, and clipping it and selecting a
query's times takes 4 µs (`BenchmarkClipDuring`).

## The price

A slot speaks for every id between its lowest and highest. A few very late rows therefore widen a gap, as the last column shows,
and a steady backfill within the same day widens it to all the times being backfilled. That errs towards refusing.

It also means that an id without bounds is not always seen as such: it may lie inside a slot made by its neighbours. So bounds
must enter known together with the ids, on every path: commit, catch-up, fetch and adoption.
