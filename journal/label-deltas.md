# One label index for heads, open days and closed days

**Problem.** The open day's [index](label-index.md) was built in memory by the queries that needed it. It was cold after every restart and heal, when the median
query on a dense node took 1.5 s. It never dropped a series, so a day of churn overflowed it, and the query p99 was 2.8 s. A refilled node made its
[label files](label-files.md) again, which extrapolated to 40 minutes at 5 TB.

**Outcome.** The calm p99 on a dense node meets its target, and in one run so did [a day of churn](#the-second-in-a-day-of-churn), though not its aim. This design alone missed the target for a heal by far.

## Options

Only the last was built, so the reasons against the others are arithmetic.

| Option | |
|---|---|
| Keep the index in memory, and fill it at ingest | It is still cold after a start, takes 80 to 110 bytes a series, and keeps the dead |
| A Bloom signature for each series, scanned | It is cheap to make, but serves only equality. Regular expressions and label calls would need a second index |
| A whole file for each flush | It writes 150 MB every ten minutes on a dense node, and a day's query searches 144 copies of every series |
| One growing index for the day, on disk | It indexes a series once, but a query of five minutes gets all 30 generations of a pod |
| A delta for each flush, which names the earlier files that it needs | Built |

A delta needs no set of seen series in memory: the last flush's files are that set, and a sorted batch is looked up in them. A key alone does not identify a series,
so deltas have a second hash. A file's id is its checksum, so a copy from a peer fits wherever the original does. Heads use the same format in memory, and there is one search.

Writing a million series takes about 1 s of a busy core and 28 to 30 bytes each, and finding them in a file 0.17 s (`BenchmarkDelta`, before series became handles).
A whole file takes 1.0 s. The earlier writer took 1.6 s, in another sitting.

## The cost of a query

With the index warm, a query of one job still touches nearly every block of its metric, and most of its time went to expanding their labels.
`BenchmarkAlerts`, in CPU-milliseconds, one run each on four cores of a busy machine:

| | Dense: one series | A pod | A job | Churn: one series | A pod | A job |
|---|---|---|---|---|---|---|
| Deltas, no block cached | 0.67 | 3.8 | 29 | 3.0 | 65 | 114 |
| Labels from the series table, keys read in place, series out of range skipped | 0.64 | 2.5 | 16 | 0.99 | 13 | 38 |
| The same with blocks cached | 0.49 | 0.68 | 4.2 | 0.82 | 3.1 | 30 |
| And a head's series spelled only when read, and quicker postings | 0.43 | | 4.1 | 0.63 | | 17 |

The changes within a row were not measured apart. The series table has only the series of the last minutes, so older ranges of dead series still pay for the labels.

## At full size

Each figure is one run, with two clusters side by side on 32 cores. Release 0.6.0 was not run beside them: its figures are those under Problem.

| Query p99, ms | `day-of-churn` | Dense: calm | In the heal |
|---|---|---|---|
| 90303f5b | 79,821 | 8.4 | 3,121 after a kill |
| With the heads' index bounded by the heads' memory. The host was short of CPU | 22,253 | 593 | 6,382 after a wipe |
| 77a690c3, where the indexer also waits for no flush. It has other changes to heals too | 1,281, with a median of 2.5 | 5.6 | 266 after a kill |

At a quarter of the size, with three nodes and the load on four busy cores, `day-of-churn` gave 46,575 ms before, and 73, 125 and 528 ms at three later commits.

## What failed, and wrong guesses

- **That indexing a head is background work.** Each series that waits makes every query dearer, and an indexer that gave way to those queries got 5% of the processors for over a minute.
  It now stops giving way while a query checks many, and only one scan at a time does that.
- **That a fixed share of memory would hold the heads' index.** Heads became several times more compact, and the index met its bound halfway to a flush.
- **That the indexer could share places for drafts with flushes.** A flush holds its place while it gives way to requests, just when a new head fills.
- **That a quarter of the size would show the same.** It showed none of these three.

## The second in a day of churn

At full size, samples of the goroutines and a timeline showed a quick calm, and trouble from the first flush on, when a head has 4.3 million series. There were four causes.

1. **Every live series came to the new head, and was sought as if it were new:** sorted, spelled, hashed and looked up in up to forty files and segments. The indexer fell behind, queries checked what it had left, and they took the processors that it needed.
   A file now remembers the refs of the handles that it lists, in about a byte each, so a known series costs a test of one bit. A flush does the same. After a start, the first flush learns the handles again.
2. **Dead series were candidates.** A query of one job looked up all 15 generations of its pods, at several cache misses each. A head now keeps the times of each 512 series in order of arrival, which rules out whole segments and most other candidates.
   Times for each series would be exact, but cost 16 bytes each and another cache line for every row.
3. **Millions of pointers in key order.** The collector took a quarter of the CPU in a flush, nearly all of it to follow two such slices. One was the delta's list of new series. The runtime cannot interrupt the growth of a slice, and the profile had 3.7 s of that,
   beside two seconds in which even writes stood still. The list is no longer made.
4. **A head's hash table grew under its lock.** Queries stalled for 124, 216 and 441 ms at the moments when it doubled, and for 1.8 s when a new head got all 64 MB at once. It now grows a piece at a time.

The roofline of a query here is its calm cost, 2 to 3 ms at the median and about 10 for a job's widest metric. The table has one run of each step. In the first column three nodes and the load share four cores of a busy machine,
which is a third of what the target allows and overloads them during a flush. In the second the nodes have twelve idle cores.

| Query p99, ms | Four cores | Twelve |
|---|---|---|
| Before | 75,169 | 1,281 |
| Causes 1 and 2, with an indexer that always gives way (fd05ed27) | 87,574 | |
| And it stops giving way while a query checks many series (17ff5b93) | 3,757 | |
| And heads and flushes keep no pointer for each series | 1,775 | 926 |
| And no list of new series, a table that grows in pieces, and a shorter pause between the indexer's looks (b5105389) | 377 | |
| The same with later changes to scheduling (c01d6019) | | 35 |

The last run's host was short of CPU, and its median was 4.2 ms where the one before had 2.6. Its writes' p99 was 40 ms, down from 1,246. What remains is mostly in the seconds of a flush, which have p99s of 20 to 70 ms.

- **It was wrong that a cheap indexer could always give way.** On full processors it still got too little. The rule that works follows demand: it hurries only while a query is paying for its backlog.
- **It was wrong that the indexer was the whole cause.** On twelve cores, curing it left most of the second. Causes 3 and 4 showed only in a timeline of an otherwise calm run, which `bench ingest --timeline` now gives.

## One job's pods

`BenchmarkMillion` lists the pods of one job among a million series. That took 12 CPU-ms in 0.6.0, and 57 to 66 with deltas: to show that a pod has no series in the job takes all its postings, in every section.
But a series has one value of a label. So a section is now skipped if the values already found account for all its matching series, which gave 16 ms, and later 10.6 beside 7.2 for 0.6.0. The rest is mostly the walk over each section's values.

## Still open

- A query of a flushed range with heavy churn opens nearly every block of its metric: 35 to 47 CPU-ms for a job when none is cached.
- A merge takes the newest flush too, so a recent query then touches up to eight times the blocks.
- A keeper scans a day between its hand-over and its whole file.

## The parts of 5 TB

`stemma bench aged --size 0.01 --all-parts` has all the parts of such a node, and a hundredth of its blocks and series. One run each:

| | Parts | Proven after a reboot | Idle CPU | Label files after a heal | Metric names at once after it |
|---|---|---|---|---|---|
| Before | 27,006 | 0.38 s | 1.2% | 28 s | 2.7 s |
| 56d5d36d | 23,753 | 0.36 s | 0.9% | 14 s | 0.13 s |

The benchmark itself waits 11 s before it asks for label files. The loops over all parts were guessed to stand in the way, and do not. The largest is the planning of merges,
at 40 ms every ten seconds. It was kept, and now gives way to requests.

A later run made the blocks thin too, with `--size 0.007 --memory 2GiB --node-flag=--block-bytes=1 --node-flag=--max-part-bytes=160000`. A node had 22,833 parts and 6.05 million blocks, each of one series, in 2.2 GB.
It was proven after 0.30 s and idled at 1.6%. It healed in 10 s with a peak of 808 MiB, and copied 91.9 of its 92 MB of label files. At 360 bytes a block, all 76 million would take 82 GB on three nodes.
