# One label index for heads, open days and closed days

**Problem.** The open day's [index](label-index.md) was built in memory by the queries that needed it. It was cold after every restart and heal, when the median
query on a dense node took 1.5 s. It never dropped a series, so a day of churn overflowed it, and the query p99 was 2.8 s. A refilled node made its
[label files](label-files.md) again, which extrapolated to 40 minutes at 5 TB.

**Outcome.** The calm p99 on a dense node meets its target. The targets for a heal and for a day of churn are missed by far.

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
  It now gives way only while few series wait, and only one scan at a time checks many.
- **That a fixed share of memory would hold the heads' index.** Heads became several times more compact, and the index met its bound halfway to a flush.
- **That the indexer could share places for drafts with flushes.** A flush holds its place while it gives way to requests, just when a new head fills.
- **That a quarter of the size would show the same.** It showed none of these three.

## Still open

- The remaining second in `day-of-churn` has not been profiled. The suspects are the unindexed series of a new head, the single place for checking them, and the collector, which took a fifth of the CPU.
- A head's dead series are candidates until its flush. Times for each segment would rule them out.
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
