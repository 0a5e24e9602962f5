# The head's layout

**Problem.** Rows arrive one for each series, scrape after scrape, and must leave series by series, for a query or a flush. All
three replicas pay for this transposition on every row. In a profile of three nodes taking the reference workload it was 14% of all
CPU, as much as parsing.

Figures are from a shared 32-core AMD EPYC, where single runs vary by about a quarter.

## Samples

| Option | Commit | Index, ns a row | Read in key order | Bytes a row | Share of a cluster's CPU |
|---|---|---|---|---|---|
| Keep batches as they came until the flush | not built | 0 | | 24 more | |
| A growing byte slice for each series | `7455903` | 63 | 44 | 26.5 | 14% |
| **The newest 87 bytes inside the series' column; full chunks move to shared pages** | `54aacfe` | 37 | 25 | 25.3 | 7% |

The middle columns are `BenchmarkRowPath/steady` in `internal/api/parse`, where a series has only 20 rows and its labels are counted.
A sample itself is about three bytes. Keeping batches would be free only without queries, and most queries are for recent rows.

The byte slices looked sequential, because they are first allocated in order. After a few rounds of growing they lie anywhere, so
each row was a store to a cold cache line, and outgrown slices were a seventh of all allocation. With the tail inside the column,
a scrape writes consecutive memory, and the collector has one pointer a series to follow.

Both versions find a row's column by trying the one after the previous row's, and hash only when that fails.

## Order

A flush and a query on a metric need series in key order, while new ones keep arriving. After each flush a head refills from
nothing, and the queries of that moment showed up as a p99 of 45 to 160 ms against 16.

`BenchmarkRefillUnderQueries` in `internal/storage/head`: 300,000 series arrive, with a query after every 300.

| Option | Commit | ms | Bytes a series |
|---|---|---|---|
| Two sorted runs of column numbers | `22328ae` | 860 | 4 |
| **Runs, each at most a quarter as long as the last, with 96 bits of the key inline** | `627a68e` | 190 | 16 |

Saving 12 bytes was the wrong economy: each comparison followed two pointers. A query for one key now uses the hash table, and needs
no order at all.
