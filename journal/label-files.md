# Label files

Label files have since been [extended to open days](label-deltas.md), and are now copied between nodes.

**Problem.** The [label index](label-index.md) lived in memory, one for each day that was queried twice. Over 89 days the first call
read the whole store, twice if it was hedged, and so did every later one once the indexes did not fit. In `stemma bench ingest cold-churn
--scale 0.3`, with 2.4 M series, a10462f took 1.0 to 2.5 s for label names on every call, and 7 to 9 s for one pod's series.

## Options

Only the last was built, so the reasons against the others are arithmetic.

| Option | |
|---|---|
| Postings inside each part | Repair copies blocks without decoding them, so a heal would have to. Released parts would never have any |
| A file beside each part | 22,000 more files and syncs on a node with 250 shelves, where a small file already costs five times its size. Every merge discards it |
| Copy indexes with the rows | Replicas' parts differ, and it puts bytes in a heal's way |
| One index for all days, as VictoriaMetrics has | Smaller for series that live long, and quicker for names. But it needs merging and deleting of its own as days expire and shelves move |
| Save the index that is in memory | A day of 9 M series would have to be loaded, at 1 GB, to find one |
| A paged file for each closed day, which records the extent that it covers | Built |

The extent again does the work. A file is true of its writes for ever, whichever parts or node they came from. So nothing lists the files,
and there is no rename, no sync of the directory and no edit of the store's index. A rolled-back disk or another node's file is harmless, which the simulator checks
by swapping files between hosts.

## What each part of the design is for

| | |
|---|---|
| Sections of 65,536 series in key order | The writer needs about 8 MB however large the day is. A query of one metric, or of one shelf, reads only its sections. Ordinals take two bytes at most |
| The tenant is part of a term | Thousands of small tenants share a section, where a section each would make every footer large |
| Terms lie apart from postings | Listing 8,000 pods reads little more than listing the label names: 0.8 to 1.1% of the store for either, the open day included |
| Words straight from the file | The index in memory reads one series to confirm each word. For pods that is a block each, on every day. A section whose rows are all in range, and all still held, needs no confirming |
| Parts are opened after the search | A pod lives for a day, so 88 footers of up to 16 kB each would be read for nothing |
| Whole keys, 8 of the 20 bytes a series | Prefixes would save about 5, and turn every candidate into a range. Not built, since the size is within its target |
| Only closed days | An open day's parts repeat each series in every layer, and each merge mixes in uncovered writes. It is an 89th of the store |

Writing costs 1.6 s of one core for a million series (`BenchmarkWrite`), and one reading of the parts.

## Figures

`stemma bench ingest cold-churn --scale 0.3`, with each query repeated so that it had three restarts. The 32-core machine was shared, with a load of 30
to 250, so times are good to a factor of two; shares are steady. Stemma had six cores for three nodes. VictoriaMetrics is Debian's
single node, 1.79.5, on four. The runs were not alternated.

| First call after a restart, ms | a10462f | 3102249 | VictoriaMetrics | Share read: a10462f | 3102249 |
|---|---|---|---|---|---|
| Label names | 2,236, 1,300, 996 | 24, 28, 41 | 114, 120, 131 | 100 to 199% | 0.8 to 1.1% |
| Metric names | 2,847, 1,787, 1,276 | 36, 28, 58 | 53, 14, 39 | 100 to 200% | 0.8 to 1.1% |
| Pods | 2,125, 1,547, 1,080 | 75, 47, 66 | 156, 142, 95 | 100% | 0.8 to 1.1% |
| One pod's series | 7,247, 8,900, 7,518 | 29, 34, 31 | 100, 45, 41 | 200% | 1.8% |
| One series | 1,017, 1,043, 1,118 | 46, 19, 22 | 156, 79, 82 | 90% | 0.7% |
| One instance's series through 267 pods | 1,620, 831, 1,253 | 168, 116, 92 | 296, 250, 271 | 84 to 90% | 16 to 19% |

An earlier pair of runs under more load had the same order, except that one pod's series took 156, 127 and 40 ms against 115, 57 and 89.
Metric names are a tie. Repeated calls take 3 to 5 ms, and 21 for the pods, where VictoriaMetrics takes 0.3 to 2 and 18: it has one index and caches of answers, and Stemma searches 89.

At full size, 8 M series and 1.3 GB, the shares were 0.4 to 1.7%, and 3.5% for the instance. The p99 of live queries beside one client that
asked all of these without a pause was 1.33, 1.08 and 1.17 times calm, on a calm of 13 to 18 ms that was mostly the machine's noise.

| Bytes a row | Without files | With | VictoriaMetrics |
|---|---|---|---|
| `closed --scale 0.3`, the reference rows | | 1.18 | 1.62 |
| `cold-churn --scale 0.3`, 96 rows a series | 1.28 | 1.50 to 1.53 | 2.65 |

## What failed, and wrong guesses

- **That cached pages were enough.** Decoding each section's head again was a fifth of the CPU of a repeated query. The cache now keeps it decoded.
- **That scattered blocks were slow for being read in turn.** Reading all the chosen blocks 16 at a time gave 44, 34, 35 and 49 ms for a pod's
  series, alternating with 76, 29, 32 and 45 without, and cost a quarter more CPU when warm. It was not kept. It may pay on S3, which was not measured.
- **That the instance's 18% was hedged reads.** One node read it all. It asked for 24 MB, a block for each series, and the kernel, set to read 8 MiB ahead,
  fetched 63: at that size the metric has few blocks a day, so they are often neighbours.
- **That a limit for each scan bounded the candidates.** Sixteen scans could each take a page's worth. They now share one allowance, and a scan
  that is refused reads the day's blocks.

## What it does not do

After a restart, the first look-up scans whatever it touches of the open days. A selector without a metric name searches every section of
its tenant, about 150 a day at 5 TB. No scrub reads the files, so the query that finds damage is a slow one.
