# The cost of a row

**Problem.** Three replicas took 560,000 rows per CPU-second, 6.6 times VictoriaMetrics' figure. The aim of ten times is about
850,000. It is still missed.

`stemma bench ingest --cpus 0-14` on an idle 32-core AMD EPYC, three alternating runs. The later commit also has the other changes
of its time, such as reusing goroutines.

| Commit | Rows per CPU-second, thousands | Peak memory, MiB | Write p99, ms | Bytes a row |
|---|---|---|---|---|
| `4f3b706` | 500, 560, 583 | 2,276, 2,250, 2,291 | 4.7, 3.8, 3.8 | 1.126 |
| `15e3f4a` | 678, 711, 679 | 2,052, 2,111, 2,066 | 3.1, 3.0, 3.5 | 1.129 |

## Steps

Shares are from one `perf` profile of all servers before, and one after, on a machine with several times more work than cores. Its
totals varied by a quarter between runs, so only shares and side-by-side runs are given.

| Step | Commit | Effect |
|---|---|---|
| Encode a batch once. Refs become runs and samples a section of their own, so a replica logs the bytes that it received | `f55032b` | Encoding for three logs and two links: 7.6% to about 4%, packing and definitions included |
| Read a series' one sample from its end, and look up what is before it unparsed | `f55032b` | With prefetching, `BenchmarkRowPath/steady` parses in 95 ns a row against 150 |
| Keep a write packed until a head indexes it | `02706bd` | A replica allocates 13 bytes a row, not 24 and the encoding |
| One pass for even steps and whole numbers; no search for outliers among spread values; a flat label dictionary | `e262cc5` | `BenchmarkShape` encodes a third faster, for 0.3% more bytes |
| Merge without allocating labels | `2084e75` | Not measured alone |
| Append a steady scrape in one loop | `f4b219b` | Indexing 26 to 23 ns a row, first sight included |
| Segments share a dictionary, and a heap grows by 256 MiB or half | `5f03f25` | The collector: 7.9% when it grew by 128 MiB or half, then 3.9% at about the same peak |

## What is left

| Scheduler and `sysmon` | Flushes | Merges | HTTP, routing | Links | Heads | Parsing, look-up | Snappy | Log writes, fsync | Rest of the log | Decoding, packing | Collector |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 13% | 12% | 11% | 9% | 12% | 7% | 7% | 7% | 6% | 5% | 5% | 4% |

Two fifths is now paid for each request and not for each row. Most of what a row costs is waiting for memory: 350 bytes of labels
to compare and three columns of 128. [Adopting one replica's merges](who-compacts.md) is the largest saving that is known.

## Dead ends

- **Huge pages again**, by `MADV_COLLAPSE` on the heap after every collection: 613,000 against 615,000, side by side.
- **Prefetching a dictionary's pages, and the series about to be defined**: 1.4% to 1.4%, and 1.1% to 1.4%.
- **Pooling small requests to one shard for 2 ms**, for `small-tenants`: 72,000 against 76,000. Even three nodes have 24 shards, so
  two requests rarely met.
- **One call every 2 ms on a link of small writes**: 90,000 against 83,000, and 92,000 with commits paced too. The median write went
  from 12 to 43 and 162 ms on the busy machine. That case is still about 80,000, nearly all of it scheduling, system calls and HTTP.

## Wrong guesses

- That encoding cost arithmetic. Over half of it was one cache miss a row, to read the series' ref, five times over.
- That a run on the busy machine meant something. One gave 880,000, and the next, of later code, 690,000.

## Dense nodes

The target is twice a single VictoriaMetrics' rows per CPU-second for each copy, and the aim four times. `stemma bench ingest dense` ran at full size, 7.5 million series and 187 rows in a request,
with the servers and the load on four cores of a busy machine. The peer is version 1.151, which keeps one copy and does not fsync before it answers. Thousands of rows per CPU-second:

| | Stemma, for each copy | VictoriaMetrics | Ratio |
|---|---|---|---|
| Paced straight after the first rows | 467 | 191 | 2.5 |
| After both have flushed and merged, as the case now does | 454, 446 | 207, 196 | 2.2, 2.3 |

These runs were stopped before the final read-back. The first row let VictoriaMetrics pay for merging its new index. Neither has a flush of Stemma's, which comes every ten minutes, but the second has the filling of new heads.

| fsync | Rest of the log | HTTP, parsing, routing | Sending to peers | Receiving from them | Scheduler | Heads and their index |
|---|---|---|---|---|---|---|
| 11% | 11% | 24% | 15% | 19% | 13% | 4% |

A request costs each replica about 330 µs, and under a quarter of that is for its rows. So the roofline, with no cost for a request, is about four times the figure, and the aim needs well over half of the rest to go.
No function outside the kernel has over 2.1%. With Prometheus's 2,000 rows in a request, 1.5 million series and TLS, a node took the same rate on 0.42 cores, or 890,000 rows per CPU-second.

Two ways to share that cost were tried, with 750,000 series. **Neither was kept, so a steady row costs what it did.**

| | Cores for each node | |
|---|---|---|
| As it is | 0.75, 0.73 | |
| A commit at most every millisecond | 0.73, 0.73, 0.67 | About 4%, within the noise, and it [delays every write](cheaper-calls.md) |
| `--cores=1` | 0.60 | It shows that waking other processors costs a fifth, but a node needs them for heals and queries |

Holding the third copy for a few milliseconds, so that it shares its calls and commits, would by arithmetic save up to a fifth. It was not built: a write would no longer have the quicker of two peers, and queries would wait for the copy.

## Backfill

One disturbed run suggested that a backfill had become half as slow again as on 0.6.0. It has not. `stemma bench past fill` wrote 17 million rows of 89 days to nine nodes on four cores, with the two builds in turn.

| | Seconds | CPU-seconds of the servers |
|---|---|---|
| 0.6.0 | 10.4, 10.7, 11.0 | 35.9, 37.2, 38.7 |
| This release | 10.6, 10.2, 9.9 | 37.0, 36.0, 34.1 |
