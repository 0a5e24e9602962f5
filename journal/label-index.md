# The label index

The index in memory that this page describes has been [replaced by deltas](label-deltas.md). What it says of extents and of label calls still holds.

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

## The slow queries

Query p99 rose while a replica was away or healing, and nobody had traced why. Timers around each step of a read, in
`stemma bench heal --fault kill|pause --live 250000 --queries 500 --window 15s --backlog 0 --cpus 0-7`, named the longest step of the
slowest 2% of queries. The machine was an idle 32-core AMD EPYC.

| Suspect | Slowest 150 queries with a replica away, three runs |
|---|---|
| The index catching up with a head | 106, 110, 113 |
| A read sent to another replica, mostly for the same reason there | 26, 19, 17 |
| Merging rows | 12, 12, 18 |
| The second vouch | 4, 6, 1 |
| Waiting for writes in flight | None |

Nearly all came in the two seconds after a flush, calm or not. A replica's silence and its return each start a new head, so a fault
only added such seconds. Every series arrives anew in a new head. They were sorted under the head's write lock, and each metric's
index looked at all of them. Now the sort runs on a copy, and an index is handed only the arrivals in its keys.

| Query p99, ms; kill, pause, kill | Calm | Away | The 2 s from its return |
|---|---|---|---|
| Before | 13.2, 7.6, 5.4 | 13.3, 8.6, 9.9 | 21.5, 10.8, 13.4 |
| After | 5.7, 4.2, 5.5 | 7.4, 5.4, 6.5 | 15.5, 6.1, 9.0 |

Reads that went to another replica for one write in flight then stood out: a replica that is seldom read has its head still to index.
A member now waits up to 3 ms for such a write. At 3ed135d, which has faster writes too, the same three runs gave 4.0, 4.1 and 4.2 ms
calm, 4.6, 4.3 and 4.5 ms away, and 6.0, 4.9 and 6.7 ms after the return.

## Look-ups and small queries

`stemma bench ingest` and `stemma bench ingest lookups`, side by side on that machine with 8 cores each, three alternating runs, in ms:

| | 4f3b706 | 3ed135d | |
|---|---|---|---|
| Series by regular expression | 8.2, 8.4, 8.2 | 3.3, 3.5, 3.5 | Two fifths of the time had gone to sorting postings; they are bit sets now |
| Series by label | 2.0, 2.7, 2.7 | 1.6, 2.2, 1.9 | Cache misses, a block for each series; they now run on several cores |
| Label names | 310, 325, 311 | 348, 328, 288 | Scans: the probe's 3 s end before three nodes on 8 cores have indexed a million series |
| One series for an hour | 0.70, 0.77, 0.72 | 0.78, 0.83, 0.68 | No gain. In a profile the scan is a tenth; the rest is vouching, HTTP and waking threads |
| `vector(1)`, which reads nothing | 0.33, 0.34, 0.34 | 0.42, 0.41, 0.34 | |
| `rate` over 969 series | 4.2, 4.5, 4.2 | 4.7, 5.3, 5.1 | Slower. Not the cost given to a block in slicing: without it, `BenchmarkHour/969` was no faster |

### Label names while the index fills

Nothing was evicted. Each node took seconds to fill its index, and the scans that answered meanwhile took the processors from it. Both
worked series by series, though a block stores each distinct label once. Now a scan for names or values passes over a block whose labels
hold no new word, and a fill looks each label up once a block: 1.0 to 1.1 s for a million series on one core, from 1.5 to 1.6
(`BenchmarkFill`). `stemma bench ingest lookups` on 4 cores of a busy machine, in ms:

| Label names | First call | Median of the next 3 s |
|---|---|---|
| `dac2ef7`, alternating with the last row | 391, 463, 299 | 813, 786, 582 |
| Passing over blocks | 106, 143 | 315, 0.58 |
| And filling by block | 251, 102, 104 | 0.97, 0.49, 0.52 |

## Labels that stay compressed

On 100 loaded nodes, 19% of all CPU expanded blocks' label tables, three fifths of it only to confirm that a hit with the same key was
the same series. Trusting the key would be wrong: two tenants with one hash and the same labels have the same key. A second hash in
each block would cost bytes for every series in every part, and was not built. The index already has every series of the extents that
it covers. So if it has seen no two with one key, and the part's footer names no other tenant with that hash, the key does identify.

## Wrong guesses

- **That filling it inside the query was good enough.** Indexing a million series takes seconds, and scanning them 255 ms on 15 cores,
  so the second label call was the slowest: a median of 1.1 s. The fill now runs beside the query, which waits 50 ms at most (317d671).
- **That a flush was harmless.** A head's last writes come after the last query, so its part was never covered, and every query scanned
  the part until one had indexed it. It was one cause of a jump in p99 after each flush. The store now shows the index each
  head once more before dropping it.
- **That the local replica is always best.** One that has just restarted has no index. It now passes reads on while it fills one.
- **That a node which has just started should pass on even its first wide read** (e7042fb). That counted as a use, so when no other
  replica could be read, the retry filled an index for a query that was asked once. It had saved two or three queries in a thousand.
- **That queries could all catch up with a head at once.** On 400 overloaded nodes each copied the same new series, 0.8 GB a node, and
  2,600 queued for the index's lock long after their callers had left. Now one follows at a time, and scans are bounded.

## What it does not do

It is not kept on disk, so the first query on a day reads every block of its metric. Closed days have [label files](label-files.md) for that.
