# The label index

**Problem.** Keys are hashes, so a selector narrows a read only to its metric. Picking one series out of 51,000 by checking labels
took 27 ms and 199 ms of CPU, and picking 969 took 47 ms. With the index, in the same sitting on a busy 32-core machine, they took
1.3 ms and 11 ms.

| Option | |
|---|---|
| Postings inside each part | Always there, even cold. But repair copies blocks without decoding them, and would have to decode them to rebuild postings. Not built |
| An index in memory for each part | Plainly covers its part. But every flush and merge discards it, and each part repeats the same series. Not built |
| An index for each tenant or metric and day, which records the extent that it covers | Built |

Recording an extent is what makes it cheap. A merge or a split changes no extent, so the index covers their outputs without reading
them. Whether it may be used is one containment test, and a source that fails it is scanned.

The index only narrows. It returns keys, and the reader checks each series that it finds there. So it may skip a regular expression
that costs more than checking the few series left, and it need not know times.

## Label calls

Prometheus and VictoriaMetrics answer these at the grain of a block or a day. Doing so here would have made the answer depend on
whether an index happened to exist. Instead the index names one series for each value, the reader checks that it has a row in range,
and only for values that fail does it read all the others. The answer is exact, and usually reads a few blocks.

`BenchmarkMillion`, 8 cores, in process, a million series in two parts:

| | |
|---|---|
| Label names, scanning, while the index fills | 640 to 770 ms |
| Label names / metric names | 1.1 / 0.6 ms |
| 3,334 pods / the pods of one job | 13 / 7 ms |
| The 300 series of a pod | 4.7 ms |
| A count over `pod=~".*out-[12]-.*"` with no metric name | 81 ms |

The last is slow because its series lie all over the key space, and their blocks do not fit the block cache.

## Wrong guesses

- **That filling it inside the query was good enough.** Indexing a million series takes seconds, and scanning them 255 ms on 15 cores,
  so the second label call was the slowest: a median of 1.1 s. The fill now runs beside the query, which waits 50 ms at most (317d671).
- **That a flush was harmless.** A head's last writes come after the last query, so its part was never covered, and every query scanned
  the part until one had indexed it. It was one cause of a jump in p99 after each flush. The store now shows the index each
  head once more before dropping it.
- **That the local replica is always best.** One that has just restarted has no index. It now passes reads on while it fills one.

## What it does not do

It is not kept on disk, and a block's labels are not read apart from its samples. So the first query on a day reads every block of its
metric. For 89 days of 600 series, cold, one series took 120 to 131 ms the first time and 9 to 11 ms after, and `rate` over 102 series
took 246 to 290 ms and then 123 to 135 ms (`stemma bench ingest cold`, 15 cores). For a metric of 51,000 series it would be several
hundred times the bytes. An index written when a day is last merged would fix that, at a price in bytes a row.
