# The baseline: v0.1.0

Tag `v0.1.0`, commit 9c05516, is the first version on which the main job ran end to end. It is a baseline and not a
release: its formats may change. Later speed work is measured against these figures.

Three runs of each command, alternating, on an otherwise idle 32-core AMD EPYC virtual machine, with the three nodes on one
ext4 disk.

## Heal

`stemma bench heal --backlog 1000 --cpus 0-7 --skip-proof`: 300.7 M missed rows of 300,000 series, 100,000 rows/s and 200
queries/s still arriving. The proof that wipes the other two replicas passed at this size in a separate run.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Heal time, s | 1.74 | 0.75 | 0.83 |
| A plain copy of as many bytes, s | 0.52 | 0.15 | 0.28 |
| Fetched, MB | 426 | 436 | 489 |
| Write p99: calm / peer away / healing, ms | 4.6 / 29 / 154 | 3.8 / 52 / 55 | 3.2 / 39 / 64 |
| Query p99: calm / peer away / healing, ms | 9.1 / 46 / 272 | 9.2 / 53 / 183 | 7.7 / 55 / 42 |

## Ingest and queries

`stemma bench ingest --cpus 0-14`: 79.2 M rows, 2,000 to a request.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rows per CPU-second, all processes | 526,000 | 543,000 | 539,000 |
| Bytes a row, with labels | 1.126 | 1.126 | 1.126 |
| Peak memory of all processes, MiB | 2,388 | 2,412 | 2,476 |
| Write p50 / p99 at 250,000 rows/s, ms | 2.4 / 3.6 | 2.2 / 3.2 | 2.2 / 3.3 |
| One series, ms | 0.78 | 0.85 | 0.79 |
| `sum by(pod)(rate(x[5m]))` over about 1,000 series, ms | 52 | 52 | 51 |
| The same over 51,000 series, ms | 3,049 | 3,126 | 3,237 |

The worst gaps were the p99 while a peer is away, ten times the calm value, and the two large queries, which ran on one core
in the upstream engine.

## What each did under faults

Each system ran three times on one machine, with 300,000 series and three replicas. The results show these versions on this workload, and are not a ranking.
VictoriaMetrics ran with `-replicationFactor=3` and `-dedup.minScrapeInterval=1ms`.

| | Mimir 3.2 | VictoriaMetrics 1.150 |
|---|---|---|
| Every process is killed | Acknowledged rows were kept | The last 170,000 to 205,000 acknowledged rows were lost |
| A replica returns late, or empty | Not refilled within two minutes | Not refilled within two minutes |
| An answer that was short and did not say so | Seen | Seen |

The ClickHouse was Debian's **18.16, from 2018**, with `insert_quorum=2`, and later versions may do better. A killed replica recovered 300 M rows in about a second, without fsync.
A wiped one first needed four steps by an operator. Flipped bytes were found only when read, and a lagging replica gave short answers without saying so.
