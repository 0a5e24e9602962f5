# Earlier runs

[The manual](../docs/performance.md) gives the newest run of each main figure. These are the runs behind them, and the lesser figures that have not been measured again.
"By X" is a development build from shortly before commit X.

| Machine | |
|---|---|
| A | An idle 32-core AMD EPYC virtual machine. Servers have 8 cores and share one ext4 disk. |
| B | 8-core AMD EPYC virtual machines that also run the load. They differ by up to half, so each of three ran every system once. |
| Busy | A 32-core machine that other work overloaded. Its times are rough. |

## A lost disk

| Nodes | Build | Days stored | Lost | Cap | Seconds | Disk speeds |
|---|---|---|---|---|---|---|
| 405, nine on each 6-core machine | 2ca7c9c | 45 | 579 MB | 280 kB/s | 51. 95% was copied in 34 | 40 |
| The same | c1509cc, with two later fixes | 45 | 686 MB | 280 kB/s | 56. 95% was copied in 34 | 44 |
| The same, with three nodes reading at a twentieth of the cap | The same | 45 | 674 MB | 280 kB/s | Over 90. 98% was copied in 44 | Under 27 |
| 60, on A, by `bench recover lost-disk` | d4d9676 | 90 | 79 MB | 400 kB/s | 25 | 7.8 |
| The same, beside the next run | 73f4347 | 90 | 79 MB | 400 kB/s | 26 | 7.6 |
| The same, with `--series 5000` | 0.2.0 | 90 | 32 MB | 400 kB/s | Over 120 | Under 0.7 |
| 24, on 8 cores of the busy machine | 68f2cc9 | 30 | 135 MB | 2 MB/s | 16.5 | 4.1 |
| The same | 83dc1e4 | 30 | 138 MB | 2 MB/s | 15.2 | 4.5 |
| 30, on 4 cores of the busy machine, under 1,000 rows a second | 0.7.0, before its last changes | 30 | 58 MB | 400 kB/s | 31 | 4.6 |
| The same. The node stays dead, caps vary by a tenth, and one receiver has a third | The same | 30 | 59 MB | 400 kB/s | 37 | 4.0 |
| The same cores, by `bench recover lost-disk --size 0.5 --series 4000`. Its load takes 47% of the caps | The same | 90 | 53 MB | 400 kB/s | 43 | 3.1 |

The runs of 405 nodes had padded labels and no background merges. Only the last three rows deal the rebuild again while it runs.

## Fleets at 0.2.0

**Cost as the fleet grows, at 0.2.0,** with no history stored. Nodes ran with TLS and `--memory-bytes 2GiB --cores 2 --keep-log 1m`, three to six on each 4-core B machine, over a tunnelled network whose own CPU
is not counted. Each node's share was 7,500 rows and 7.5 queries a second, of 112,500 series and 30 tenants; one tenant had a third of all.
`bench load --sticky` sent them through two of the three zones, after a ramp of 150 s, and
`bench watch` measured 50 calm seconds.

| Nodes | Rows a second | Cores | Rows per CPU-second | CPU for a row ÷ that on 25 | Busiest node ÷ mean | Mean node, MiB |
|---|---|---|---|---|---|---|
| 25 | 187,500 | 2.1 | 90,000 | 1 | 1.15 | 521 |
| 100 | 750,000 | 9.2 | 81,000 | 1.11 | 1.13 | 536 |
| 400 | 3,000,000 | 49 | 61,000 | [1.47](fleet-at-400.md#cpu-for-a-row-still-grows) | 1.11 | 594 |

The 400 nodes took that load for ten minutes, in which eight were killed at random and the third zone was cut off for two minutes.

| | |
|---|---|
| Served at the first attempt | 99.994% of 1.2 M writes, 99.993% of 1.8 M queries |
| Converged after the zone's return | 27 s |
| Checked | Every query, and an export of 43 M of the 1.8 billion rows |
| p99 of other tenants | Writes 57 to 141 ms, queries 38 to 57 ms |
| p99 of the largest tenant | Writes 3.5 s and queries 1.1 s, from the half minute after the return. In calm, 0.15 s and 33 ms. |
| Most used | 117 cores, and 1.8 GiB on one node |

`stemma bench fleet SCENARIO --days 0` at 0.2.0, on B, but the first on the busy machine.

| Scenario | Result |
|---|---|
| `partition`: a third of 1,000 nodes cut off for five minutes | Converged in 32 s. One of 81,000 requests failed, but p99s were 1.6 s for writes and 4.2 s for queries. |
| `index`: 90 days in 20,000 small parts | Proven 0.21 s after its start; 9.2 MiB of index; 1.3 KB/s idle, with two partners; 393 claims a day at every age |
| The same in 200,000 | Proven in 1.3 s; 42 MiB; 1.0 KB/s, but 9% of a core while idle |
| `second-failure`, `control-down`, `restart` | Every request served. A frozen node healed without control. |
| `grow`: from 100 to 125 nodes, five times | Every request served. Two runs ended in an error, because shards were still splitting after ten minutes, and one of those gave no figures. The other four moved 1.04, 1.01, 1.16 and 1.05 times the ideal bytes. |
| Their fullest and busiest nodes ÷ the mean | Fullest 1.13, 1.14, 1.13, 1.15. Busiest 1.15, 1.10, 1.12, 1.26. |

## Hard recoveries

`stemma bench recover CASE --size S`, by 3d58c0e, on 32 idle cores, where three nodes share one disk. Where there are two figures, the second is of later code.
Those marked * ran on the busy machine, whose p99s say nothing.

| Case and size | Result | Worst p99 ÷ calm: writes | Queries |
|---|---|---|---|
| `cells`, 0.5: missed rows in 2,160 cells | 0.71, 0.74 s. 0.2.0 took 4.7 s | 11, 5.3 | 6.7, 4.6 |
| `parts`, 1: a wiped disk of 23,600 parts, 2.4 GB | 2.9 s, which is 28% of a plain copy's rate. The second took 17.9 s, [through a wait](packs.md#what-it-gave) that has since been removed, and its proof was cut short | 10, 3.4 | 7.0, 4.2 |
| `slow-source`, 0.3: time ÷ that from the faster source alone | 1.12, 0.97 | 1.2, 3.5 | 3.0, 333 |
| `zone-return`, 0.4, on 24 nodes: share of the busiest disk's rate | 85% | 3.6 | 37 |
| `compacted`, 0.4 and 0.6*: bytes fetched ÷ missing | 0.70 and 0.88 | 13 | 2.8 |
| `past-barrier`, 0.2* and 0.6*: the same | 1.79 and 1.79, near noon. It is higher early in the day | | |
| `s3`, 1*: time with 30 ms of delay ÷ without | 1.85, 1.87 | | |
| `rot`, 0.6*: bytes written ÷ stored | 0.011 | | |

## Beside a bad customer, by 2aa29f0

| Customer | Others' p99 in ms: writes | Queries | ÷ calm | Without [fair shares](../docs/fairness.md), ÷ calm | The customer's own speed ÷ without |
|---|---|---|---|---|---|
| `exports` | 20 | 17 | 4.0, 5.6 | 3,800, 5,400, and 6% of writes refused | |
| `answers` | 50 | 60 | 15, 20 | 18, 72, and no large panel served | |
| `dashboards` | 15 | 11 | 5.4, 3.2 | 990, 180 | 0.47 |
| `quantiles` | 13 | 10 | 2.0, 3.3 | 110, 82 | 0.80 |
| `series` | 136 | 128 | 51, 39 | 3,400, 190 | 0.99 |
| `burst` | 47 | 26 | 17, 8.0 | 76, 23 | 0.51 |
| `backfill` | 48 | 32 | 18, 12 | 1,300, 58 | 0.61 |

With `--alone`, on two cores a node, the last five ran at 0.95, 0.96, 1.08, 0.98 and 1.08 times their speed without fair shares. Those are medians of four
runs of 5 s, whose ranges all overlap, so they neither show nor rule out a loss of a few percent. A heal beside a bad customer, and a lone export, have not been timed.

## A node that cannot work, by 03772af

| Fault | Nodes | Until others hold its seats | p99 ÷ calm after the first 5 s: largest tenant's writes, others', queries | The worst ten seconds of any, with the onset |
|---|---|---|---|---|
| Read-only disk | 6 | 17 s | 0.8, 0.9, 0.9 | 1.3 |
| Full disk | 6 | 20 s | 1.4, 1.1, 1.2 | 2.8 |
| Hung disk | 6 | 18 s | 0.5, 0.3, 0.5, after a noisy calm | 1.1 |
| Wrong address | 6 | 19 s | 1.1, 1.0, 0.9 | 1.3 |
| Disk at 20 IOPS | 6 | 24 s | 1.2, 1.4, 1.2 | 1.9 |
| | 12 | 26 s | 1.3, 1.1, 1.1 | 1.8 |
| | 12 | 23 s | 3.7, 1.5, 1.4. The largest tenant's writes began to be merged just then. | 1.8 without those |
| Link with 120 ms more | 6 | 25 s | 0.9, 0.9, 1.0 | 1.1 |
| | 12 | 23 s | 1.2, 1.2, 1.2 | 1.5 |
| | 12 | 25 s | 0.9, 1.3, 1.1 | 2.7 |
| Two such links, in different zones | 21 | 24 s | 1.0, 1.1, 1.0 | 1.6 |
| One such link and one such disk | 21 | 25 s | 1.0, 1.2, 1.0 | 1.8 |

| | |
|---|---|
| One node of three is cut off for 3 s in every 6, for 9½ minutes | Its partners wrote 1.2 times the calm's bytes |
| Scrub at the default rate for 5 TB: `recover scrub --size 0.6` on B | 61 MiB/s, or 40% of the disk. On 5 TB, that finds rot after a mean of 11 hours. |
| p99 beside it ÷ without: median and worst of three | Writes 1.17 and 1.26, queries 1.03 and 1.14 |
| The same on three separate machines, six times | 52 to 59 MiB/s, or 11 to 13 hours. Writes 1.08 and 1.72, queries 1.07 and 1.71. |

The scrubbed nodes held 200 to 310 MB, and read it from the disk every few seconds. The hours are 5 TB ÷ the measured rate ÷ 2.
In an hour of overload, forced merges and wipes, no healthy node was evicted (`bench recover strain`, 12 nodes on three cores, 7640041).

## The soak, by 83dc1e4

| | Median of the last third | ÷ that of the first third after the retention |
|---|---|---|
| Memory of the nine nodes, MiB | 1,317 | 1.02 |
| Of the one that was not restarted | 188 | 1.01 |
| Disk, MB | 145 | 1.01 |
| Parts | 4,152 | 1.08 |
| Claims | 57,572 | 1.01 |
| Shards | 90 | 1.08 |
| Shelves | 69 | 1.06 |
| Descriptors | 4,283 | 1.06 |
| Heal of an empty disk, s | 4 | 0.32 |

## Heals

| After a kill | Seconds | Write p99 ÷ calm | Query p99 ÷ calm |
|---|---|---|---|
| Stemma: three runs of 68f2cc9, then two of dc361b5 | 0.44, 0.95, 0.49, 0.30, 0.47 | 4.6, 12, 3.0, 1.6, 12 | 4.8, 15, 5.7, 3.0, 11 |
| 0.2.0, in turn with it | 0.41, 0.34, 0.49, 0.30 | 6.4, 7.0, 8.2, 6.6 | 9.0, 7.6, 6.4, 13 |
| ClickHouse 18.16, **from 2018**, without fsync or queries, in an earlier series | 1.14, 0.85, 0.64 | | |
| A plain copy of as many bytes, in that series | 0.18, 0.24, 0.25 | | |

A's host [held the machine back](against-the-release.md#after-fair-shares) in Stemma's second and third runs. The rest of this section is at 0.2.0.

| Trial | Runs |
|---|---|
| `heal-pause`, on A | 0.30, 0.29, 0.37 s. That ClickHouse: 2.35, 1.82, 0.96 s |
| `heal-wipe`, on A | 0.28, 0.33, 0.27 s: 66%, 56% and 67% of a plain copy's rate |
| `heal-9gb`, on A, twice, without wiping the peers afterwards | 11.5 and 8.1 s for 9.5 GB. A plain copy's rate implied 11.9 and 4.1 s. |
| `flip`: 16 bytes of a 190 MB part, once found, on B | 16, 13, 10 ms, fetching 88 to 140 KB |
| `heal-slow-link`: 1 Gbit/s and 2 ms, on B | 3.6, 3.9, 4.1 s for 421, 492, 435 MB |
| `heal --backlog 1000 --span 10 --tls`, on B | 0.36, 0.47, 0.38 s. Without TLS: 0.34, 0.38, 0.39 s |

| Outage, on B | Bytes fetched ÷ missing |
|---|---|
| 10 minutes | 1.07, 1.07, 1.06 |
| 10 minutes across midnight, where each day's part repeats every series' labels | 1.43, 1.44, 1.35 |
| 1 hour | 1.05, 1.00, 1.09 |
| 4 hours, across midnight | 1.02, 1.11, 1.13 |

Missing bytes are priced at what a peer's parts take for a row. After four hours of history, not the trials' one, that price is
lower, and the same ten minutes across midnight score 2.1.
Every request of these trials was served. A heal's window is 2 s, so its p99 is one of the slowest few requests.

| p99 ÷ calm | Writes, away | Queries, away | Writes, healing | Queries, healing |
|---|---|---|---|---|
| `peak-kill`: 250,000 rows and 500 queries a second, on B; calm is 4 ms | 0.95, 0.95, 1.04 | 1.02, 0.99, 1.12 | 9.8, 3.7, 9.3 | 6.0, 2.6, 2.9 |
| `peak-pause` | 0.68, 1.04, 1.17 | 0.75, 1.17, 1.36 | 1.6, 2.4, 24 | 1.5, 2.0, 25 |
| `heal-kill`: 5 s away, after a calm of 3 to 5 ms | 1.9, 1.4, 2.8 | 1.9, 1.2, 2.1 | Above | Above |
| `heal-wipe`, whose calm is slow | 0.9, 1.0, 1.2 | 0.4, 0.6, 0.7 | 0.9, 1.6, 2.1 | 0.3, 1.4, 5.4 |
| `heal-pause` | 1.2, 2.2, 2.3 | 1.4, 2.0, 2.0 | 4.4, 3.5, 4.2 | 16, 7.6, 9.2 |
| `heal-9gb` | 1.5, 2.3 | 1.3, 1.9 | 31, 20 | 17, 17 |

## Single heals of 0.7.0 beside 0.6.0

The node had missed 45 M rows. Each cell has the p99 in ms, the calm p99, and the ratio.

| Fault | Build | Seconds | Writes | Queries |
|---|---|---|---|---|
| Kill | cb7ff967 | 2.95 | 21, 5.4, 4.0 | 50, 6.0, 8.4 |
| | | 0.29 | 6.8, 3.8, 1.8 | 7.1, 4.5, 1.6 |
| | | 0.50 | 5.4, 4.3, 1.3 | 6.9, 5.2, 1.3 |
| | 0.6.0, in turn with it | 0.74 | 21, 4.5, 4.6 | 22, 5.2, 4.2 |
| | | 0.58 | 13, 5.1, 2.5 | 11, 5.7, 1.9 |
| | | 0.47 | 34, 3.7, 9.0 | 28, 3.9, 7.1 |
| Pause | cb7ff967 | 1.17 | 6.4, 4.1, 1.6 | 6.5, 4.6, 1.4 |
| | | 1.03 | 6.7, 4.2, 1.6 | 7.7, 5.3, 1.5 |
| | | 0.80 | 4.4, 3.9, 1.1 | 5.3, 4.8, 1.1 |
| | 0.6.0 | 0.43 | 9.8, 3.6, 2.7 | 9.6, 3.8, 2.5 |
| Wipe | cb7ff967 | 0.33 | 5.2, 3.9, 1.3 | 5.2, 4.8, 1.1 |
| | | 0.45 | 5.1, 4.7, 1.1 | 6.4, 5.2, 1.2 |
| | | 0.51 | 7.0, 3.8, 1.8 | 10, 5.1, 2.0 |
| | 0.6.0 | 0.37 | 36, 4.1, 8.8 | 39, 4.5, 8.6 |
| Kill with `--busy 0.8`, which reached 75% at four times the load | cb7ff967 | 1.99 | 31, 17, 1.8 | 72, 18, 4.0 |

## Look-ups at 0.2.0

VictoriaMetrics' median is in brackets.

| | ms |
|---|---|
| `lookups` among a million series: label names | 0.5, 0.8, 4.0 (1.3) |
| Label values | 4.3, 6.3, 5.7 (14) |
| Series by label | 1.9, 2.4, 1.5 (1.6) |
| Series by regular expression | 2.8, 3.6, 2.6 (3.0) |
| `cold`: 89 days of one series, after a restart | 63, 63, 75 |
| A rate over 89 days of a sixth of 600 series, likewise | 196, 222, 212 |

## Beside the first release

On A, in turn with 0.2.0, but for the last five rows. The idle figures begin 7 to 10 s after the fleet is ready, so they may include some of its start.

```sh
stemma bench ingest --cpus 0-7
stemma bench ingest small-requests --scale 0.5 --cpus 0-3
stemma bench recover frozen-zone --size 0.25 --days 88    # and beside it, on 13 other cores, --days 1
stemma bench fleet idle --hold 14s
```

| | Build | It | 0.2.0 |
|---|---|---|---|
| Rows per CPU-second, thousands, at 1.13 bytes a row in both | 68f2cc9 | 708, no figure, 672 | 703, 768, 733 |
| Small requests, at the same time on other cores: the same | | 167, 111, 150 | 161, 172, 161 |
| Their thousands of rows a second | | 586, 200, 394 | 632, 690, 563 |
| A zone of 15 nodes frozen for 11 s, with 88 days stored: extra CPU-seconds | By 50984a6 | 4.4, 12, on the busy machine | 29, 26, 28 |
| That ÷ the same with one day stored. The noise is as large as either cost. | | 1.03, in the second run | 4.8, 5.0, 6.3 |
| 1,000 idle nodes: cores | By e7042b1 | 3.2, 4.2 | 2.9, 2.9 |
| MiB a node, counting shared pages once | | 18, 19 | 15, 14 |
| KB/s a node | | 6.5, 31 | 4.2, 2.8 |

A's host [held the machine back](against-the-release.md#after-fair-shares) in the second and third runs of 68f2cc9.
The dearer idle run took 59 s to start, and a third was not ready in 70 s. Queries of past days take [1.04 to 1.33 times as long](reading-keepers.md#on-a-running-cluster) as at 0.2.0.

## A backlog after an outage

The figure is the rate at which six nodes catch up, as a share of their capacity with 60 unpaced senders.

| Outage | 9,000 tenants | 20 tenants | Runs of each |
|---|---|---|---|
| Frozen | 155% (127 to 180) | 134% (106 to 167) | 10 |
| Restarted | 94% (87 to 104) | 81% (74 to 88) | 3 |

These are medians and ranges, each run on four cores, two of them for the cluster. The frozen runs are of dc361b5, and saved 248,000 to 469,000 rows a second
against capacities of 202,000 to 299,000. They shared one machine's disk, up to seven at a time, which may understate the capacity. The restarts are from an earlier build.
More series make it harder. With `--agents 6000 --tenants 6000 --rows 500 --restart`, which is 3 million series, three runs
saved 55, 57 and 65%, and caught up in 35 to 53 s. The first two were stopped while their rows were being checked.

## Parts and status

These are medians of three runs on one core, for one part of the reference workload. Compaction rewrote each byte 2.3 times over 144 equal flushes, and 3.0 times over 1,440, before the final merge.

| Rows a series | Bytes a row | Encode, ns a row | Decode samples, ns a row | One series, uncached, µs |
|---|---|---|---|---|
| 25 | 2.22 | 49 | 5.9 | 112 |
| 264 | 1.13 | 16 | 2.6 | 60 |
| 1,000 | 1.02 | 8.8 | 2.3 | 44 |

A poll of status cost this much on 60 nodes with 90 days, on the busy machine:

| Cluster | Core-seconds a poll | Time |
|---|---|---|
| At rest | 0.14 | 21 ms |
| Taking live and late rows | 0.19 | 30 ms |
| One node down | 0.31 | 80 ms |
| A zone down | 1.0 | 200 ms |

## Lost disks by development builds of 0.7.0

From here on, the *idle* machine has 32 cores and one disk, a *small* one has 8 cores, and the *busy* one has 32 cores that other work overloaded.

A node returns with an empty disk, and the clock runs until `three_copies`. The disks are [capped](../docs/benchmarks.md#capped-disks), and *disk speeds* is the rebuild's rate as a multiple of one disk's cap.

| Cluster | Build | Lost | Cap | Seconds | Disk speeds |
|---|---|---|---|---|---|
| 408 nodes [on 51 machines](../docs/benchmarks.md#on-many-machines), with 44 days stored | ef03fc42 | 867, 856 MB | 250 kB/s | 62, 65 | 56, 52 |
| 60 nodes on the idle machine, by `bench recover lost-disk --calm 12s` | 304d3dca | 79 MB | 400 kB/s | 45 | 4.4 |
| 30 nodes on four cores of the busy machine | Late builds of 0.7.0 | 55 MB | 400 kB/s | 26, 26, 28, 28 | 4.9 to 5.3 |

At 52 to 56 disk speeds, 5 TB on disks of 150 MB/s would take 10 to 11 minutes. That is extrapolated from one size, and excludes the [wait for a silent node](../docs/rebuilds.md#how-long-a-node-is-waited-for).

The 408 nodes took only 6,000 rows and 200 queries a second, with padded labels, equal disks and no background merges. In the worst ten seconds, small tenants' write p99 was 160 and 137 ms, against a calm of 35 and 93.
For queries it was 109 and 94 ms, against 81 and 65. On 30 and 60 nodes, where the load alone takes a third to a half of each cap, the write p99 rose from 4 to 35 ms to between 0.2 and 1.2 s.

The run on 60 nodes passed the proof by wiping, but was [slower than earlier builds](rebuild-on-slow-disks.md#sixty-nodes) for an unknown reason. On 408 nodes the proof [could not be finished](fleet-on-many-machines.md#the-lost-disk).

## A zone cut off on one machine

A zone is cut off for 32 s on the idle machine. Each cell has the p99 in ms for the calm, and then for the worst ten seconds. Requests that waited on a node of the lost zone are left out.
[Later runs](zone-cut-at-load.md#with-followers), on a host that was short of CPU, were far worse even in their calm.

```sh
stemma bench fleet zone-cut --node-cores 1 --live 360000 --queries 540 --sticky --calm 10s --hold 32s --days 3 --verify 0.002
```

| Nodes | Build | Rows a second | Cores busy | Failed | Largest tenant's writes | Others' writes | Queries | Three copies after |
|---|---|---|---|---|---|---|---|---|
| 12, with a core each | By 1ada7388 | 360,000 | 27% | None | 11, 34 | 5.2, 16 | 6.2, 17 | 9.5 s |
| | 6b09068b | 720,000 | 52% | None | 26, 109 | 15, 56 | 16, 129 | 8.2 s |
| | 6b09068b | 1,100,000 | 71% | 7% of queries, and 12 writes | 67, 3,900 | 23, 77 | 61, 17,000 | 10.7 s |
| 6, on 3 cores of the busy machine | d112ce07 | 378,000 | 70% | None | 45, 552 | 43, 199 | 49, 3,200 | 7.9 s |
| 100, sharing 24 cores | By 1ada7388 | 300,000 | 33% | None | 87, 126 | 3.9, 24 | 5.9, 38 | 10.6 s |

With 1,000 nodes on the busy machine, a zone converged 32 s after a partition of five minutes (0.2.0, `bench fleet partition --days 0`). The p99s were 1.6 s for writes and 4.2 s for queries.

## A backlog of 300 M rows, beside ClickHouse

With 300 M missed rows and a lighter load, an earlier build was compared with ClickHouse on the idle machine.

```sh
stemma bench heal --fault kill --backlog 1000 --span 10 --skip-proof --cpus 0-7
```

| After a kill | Seconds | Write p99 ÷ calm | Query p99 ÷ calm |
|---|---|---|---|
| Stemma: three runs of 68f2cc9, then two of dc361b5 | 0.44, 0.95, 0.49, 0.30, 0.47 | 4.6, 12, 3.0, 1.6, 12 | 4.8, 15, 5.7, 3.0, 11 |
| ClickHouse 18.16, **from 2018**, without fsync or queries, in an earlier series | 1.14, 0.85, 0.64 | | |
| A plain copy of as many bytes, in that series | 0.18, 0.24, 0.25 | | |

## Later hard recoveries

The first table is from `stemma bench recover CASE --size S --pooled --node-cores 4` at 52396b2d, with one disk for all three nodes. Each figure is one run, of one or two heals.
The [journal](brief-repairs.md) has the full commands.

| Case and size | Time, s | Write p99, ms | Query p99, ms | Calm p99s, ms | Release 0.6.0 |
|---|---|---|---|---|---|
| `cells`, 0.4: missed rows in 2,160 cells | 0.34, 0.40, 0.34 | 4.7, 4.6, 9.5 | 4.0, 4.6, 9.1 | 3.3 to 4.5 | 0.64 to 0.75 s, with p99s of 27 to 44 ms |
| `parts`, 0.34: a wiped disk of 8,400 parts and 800 MB | 0.72, 0.74, 0.80, which is 48 to 55% of a plain copy's rate | 8.9, 7.7, 10.3 | 4.7, 4.3, 4.7 | 4.2 to 8.3 | 1.27 s in one run, with 27 and 19 ms |

One pooled run of `zone-return` at size 0.1, by 747762d6, took 5.2 s. Its p99s were 77 ms for writes and 6.6 for queries, from calms of 78 and 5.9. Late rows can make it [much longer](../README.md#known-issues).

The other cases were not pooled. They are from 3d58c0e, and any second figure is from slightly later code. Those marked * ran on the busy machine, and the rest on the idle one.

| Case and size | Result | Worst p99 ÷ calm: writes | Queries |
|---|---|---|---|
| `slow-source`, 0.3: time ÷ that from the faster source alone | 1.12, 0.97 | 1.2, 3.5 | 3.0, 333 |
| `compacted`, 0.4 and 0.6*: bytes fetched ÷ missing | 0.70 and 0.88 | 13 | 2.8 |
| `past-barrier`, 0.2* and 0.6*: the same | 1.79 and 1.79, near noon. It is higher early in the day | | |
| `s3`, 1*: time with 30 ms of delay ÷ without | 1.85, 1.87 | | |
| `rot`, 0.6*: bytes written ÷ stored | 0.011 | | |

## Seats of a node that cannot work

Clusters of 6 to 21 nodes ran on separate machines, under 8,000 to 12,000 rows a second from `bench load` (03772af). Every request was served, and every answer was right. The calm p99s were 13 to 100 ms.

| Fault | Seconds until others hold its seats | Worst ten seconds' p99 ÷ calm |
|---|---|---|
| A read-only disk | 17 | 1.3 |
| A full disk | 20 | 2.8 |
| A hung disk, on 12 nodes of the busy machine (ef03fc42) | 6 | 9.9 |
| A wrong address | 19 | 1.3 |
| A disk at 20 IOPS | 24, 26, 23 | 1.9, 1.8, 1.8. In the last run, the largest tenant's writes had 3.7 throughout |
| A link that is 120 ms slower | 25, 23, 25 | 1.1, 1.5, 2.7 |

A scrub at the default rate for 5 TB read 52 to 59 MiB/s on such machines. In six runs it raised the p99s by a median of 8%, and by 72% at worst.

## Floods by development builds of 0.7.0

One tenant floods three nodes of four cores each, in single runs of `stemma bench fair --calm 3s --duration 7s`. Each cell has the other tenants' p99 in ms, their calm p99, and the ratio.

| The flood | Build | Writes | Queries |
|---|---|---|---|
| `answers`: 60 large answers that are read slowly | c6950ff4 | 3.2, 2.0, 1.6 | 3.5, 2.6, 1.3 |
| `dashboards`: 200 clients that sum rates | edbab5aa | 7.6, 2.9, 2.6 | 7.8, 3.5, 2.2 |
| `backfill`: 30 senders of 89 days | cb7ff967 | 40, 3.7, 10.8 | 30, 4.0, 7.4 |
| `exports`: 300 exports that are read slowly | cb7ff967 | 26, 6.1, 4.3 | 25, 6.0, 4.1 |
| `series`: 60 senders of series that are never seen again | cb7ff967 | 42, 7.3, 5.8 | 69, 6.7, 10.2 |
| `burst`: 200 senders of known series | cb7ff967 | 83, 7.1, 11.8 | 90, 7.1, 12.7 |

The host was short of CPU during the runs of cb7ff967.

## First look-ups over 89 days

Each query follows a restart with nothing cached, among 2.4 M series on the busy machine (1c30a66, `bench ingest cold-churn --scale 0.3`). The comparison is a single VictoriaMetrics 1.79.

| | ms | VictoriaMetrics | Share of the store read | VictoriaMetrics |
|---|---|---|---|---|
| Label names | 75, 54 | 125, 112 | 0.9% | 11 to 14% |
| Metric names | 42, 47 | 35, 35 | 0.9% | 2.6% |
| Pods | 135, 108 | 203, 122 | 0.9% | 4.4 to 6.6% |
| One pod's series | 173, 91 | 97, 44 | 2.7% | 4.4 to 5.3% |
| One series | 111, 41 | 121, 130 | 0.6% | 7.3 to 8.3% |
| One instance's series through 267 pods | 251, 341 | 584, 494 | 8.5% | 19 to 23% |

## Dashboards and alerts

Six nodes, and then a single VictoriaMetrics 1.151 with its cache on, ran on two cores of the busy machine (a development build of 0.7.0). The panels have 720 steps over 30 days, and each pod has 22 series.
Each cell has Stemma's milliseconds of CPU on all nodes, with VictoriaMetrics' in brackets.

| Panel | First run, 20 pods | Refresh, 20 pods | First run, 100 pods | Refresh, 100 pods |
|---|---|---|---|---|
| `sum by (rate)` | 200, 244 (522, 420) | 5.6, 5.1 (12, 9.7) | 1,130 (2,350) | 19 (39) |
| `histogram_quantile` | 453, 423 (623, 491) | 5.3, 5.0 (12, 11) | 1,400 (2,880) | 19 (46) |
| A join | 315, 351 (611, 448) | 6.8, 6.4 (42, 49) | 1,560 (3,080) | 24 (297) |
| `avg_over_time[7d]` | 89, 97 (498, 440) | 13, 11 (39, 30) | 176 (2,050) | 77 (164) |
| `and topk(... @ end())` | 220, 256 (483, 390) | 57, 45 (39, 40) | 1,600 (2,540) | 230 (196) |
| A subquery | 288, 248 (612, 463) | 5.9, 5.0 (1.4, 1.2) | 1,320 (2,820) | 17 (1.3) |
| A rule over 30 days | 428, 495 (562, 495) | 35, 28 (21, 21) | 1,660 (2,470) | 92 (98) |

The smallest alerts cost far more than in a single process, because each must consult other nodes. The figures are again milliseconds of CPU.

The tenant of one shard has only 24 scrapes, so its column is not comparable with VictoriaMetrics', which holds the whole history.

| Alert, with 20 pods | Many shards | One shard | VictoriaMetrics |
|---|---|---|---|
| `vector(1)`, which reads nothing | 0.19, 0.33 | | 0.05, 0.04 |
| A threshold on one series | 1.3, 1.5 | 1.1, 0.77 | 0.11, 0.09 |
| `absent` | 0.60, 0.48 | 1.1, 0.51 | 0.05, 0.04 |
| An error ratio | 3.1, 2.4 | 1.6, 1.2 | 4.8, 4.2 |
| A quantile | 2.8, 2.2 | 1.3, 0.83 | 4.0, 3.8 |
| A join | 2.2, 1.5 | 1.5, 1.0 | 1.2, 0.94 |

## Mimir's calls

Three nodes and the client shared eight cores of the idle machine (bf22d062). Each range covers three runs.

```sh
taskset -c 0-7 go test ./test -run '^$' -bench 'MimirsCalls|ImportBlocks' -benchtime 1x
```

| Call | 100 series | 1,000,000 series |
|---|---|---|
| `cardinality/label_names` | 2.2 to 2.8 ms | 1.7 to 2.7 s |
| `cardinality/label_values` of `__name__` | 1.3 to 1.6 ms | 0.8 to 1.4 s |
| `status/tsdb` | 1.3 to 1.5 ms | 1.6 to 1.9 s |
| `stemma tenants --sort series --top 20` | 85 to 113 ms | 4.3 to 5.2 s |
| `metadata` and `query_exemplars`, with none stored | 0.9 to 1.7 ms | 0.9 to 1.4 ms |
| Remote read of a hundredth of the series | 1.1 to 1.4 ms | 41 to 65 ms |
| Remote read of them all | 1.6 to 2.1 ms | 10 to 16 s |
| A sum of a hundredth, across two tenants | 1.9 to 2.2 ms | 32 to 55 ms |

`stemma import-blocks` moved 4.8, 4.6 and 3.9 million rows a second, including its check.

## An aged node

`stemma bench aged --cap` gave nodes a share of the parts and series of 5 TB, on the busy machine (1c30a66). The full size has not been run, and the run at 7% was stopped early.

| Share of 5 TB | 1% | 2.2% | 7% |
|---|---|---|---|
| Parts, blocks, series-days of a node | 1,170, 0.6 M, 8.6 M | 1,349, 1.6 M, 19 M | 2,391, 5.6 M, 61 M |
| The cgroup's limit, and the highest resident size, MiB | 256, 199 | 256, 220 | 573, 513 |
| Proven after a reboot, s | 0.2 | 0.5 | 1.1 |
| Scrub, s | 0.8 | 3.0 | 16 |
| Heal of an empty disk, s | 3.4 | 13 | 77 |
| Metric names, label names, pods and one pod's series through that node at once, s | 0.23, 0.03, 0.03, 0.11 | 0.66, 0.09, 0.11, 0.36 | 1.3, 0.12, 0.24, 0.57 |
| The same once it has label files, after a restart, s | 0.04, 0.01, 0.02, 0.08 | 0.12, 0.04, 0.10, 0.47 | |
| Ten heavy queries at once, s | 3.8 | 35 | |

With [one series to a block](label-deltas.md#the-parts-of-5-tb), a node had 22,833 parts, about as many as 5 TB have, and 6 million blocks, which is 8% of theirs. In one run it was proven 0.30 s after a reboot, and idled at 1.6% of a core.

## The soak's plot

`stemma bench soak --seed 2` ran through 120 days in 62 minutes on the busy machine (83dc1e4). No answer was wrong, and no operator was needed.
Under overlapping faults, 99.6% of writes and 99.7% of queries were served. Nothing grew by more than 8% once the retention was reached.

![Memory, disk, parts, claims, shards, shelves, descriptors and heal time over 120 days. Each levels off after the retention of 30 days, which is shaded.](soak.svg)

## Components

These are noisy figures from shared machines, taken when each feature was last changed. Run them with `go test PACKAGE -run '^$' -bench NAME`.

| Measure | Result | Package and name |
|---|---|---|
| A backup's rate; a restore's | 100 to 355 MB/s; 55 to 150 MB/s | `./test`, `BackupRate` |
| The p99 ÷ calm during a backup; during a restore | 0.9 to 4.4; 1.3 to 6.7 | `./test`, `BackupBesideLoad` |
| An incremental backup's size ÷ the new bytes | 1.00 to 1.03 | `./test`, `SecondBackup` |
| Rows per CPU-second: plain, with TLS, on S3, with both | 980,000; 922,000; 943,000; 898,000 | `-tags integration ./test`, `Cost` with `-short` |
| A heal of 30 M rows in those four cases, with S3 on loopback | 0.20; 0.23; 0.67; 0.64 s | The same |
| A rate over 1,000 [pairs](../docs/pairs.md); over 20,000 | 51 ms; 840 ms. With `dedup=false`, 13 ms; 106 ms | `./internal/api/prom`, `Pairs` |
| Bytes a row in a part, with 25, 264 and 1,000 rows a series | 2.22; 1.13; 1.02 | `./internal/storage/part`, `Shape` |
| Merging | 30 ns a row | `./internal/storage/compact`, `Merge` |

## Dense nodes at rest

By c1897540, a calm node of 7.5 million series took 1.5 cores, and 308 bytes of live heap a series.

Without queries, each replica takes 446,000 to 454,000 rows per CPU-second in requests of 187 rows. A single VictoriaMetrics 1.151 takes 196,000 to 207,000.
These are two runs each of `stemma bench ingest dense`, with the servers and the load on four cores of a busy machine, and `--memory-bytes=13GiB`.
Both are timed after a flush and a merge, so Stemma's figure includes neither.

With 50,000 new series a second, which make 9 million in the open day, queries have a median of 4.2 ms and a p99 of 35 ms on the default memory. The slowest come during flushes.
This is one run of `stemma bench ingest day-of-churn --cpus 0-11` on the 32-core machine.

These are bytes of live heap for a series of ten labels, which take about 270 bytes on the wire.

| Holds | Bytes |
|---|---|
| The node's table of series and two peers' dictionaries, if series first arrive target by target | 72 |
| The same, if they first arrive in no order at all | 250 |
| A head, with up to about 15 rows of the series | 150 |
| Each further 15 rows | 68 |

`go test ./internal/storage/head -run - -bench Million` measures them.

## Ingest and queries beside VictoriaMetrics

These are from `stemma bench compare` on three small machines (0.2.0), beside the VictoriaMetrics 1.150 cluster with three replicas. The first table is the easy reference workload.
A later build (68f2cc9) ingested 708 and 672 thousand rows per CPU-second on the idle machine.

| | Stemma | VictoriaMetrics | ÷ that |
|---|---|---|---|
| Rows per CPU-second, thousands | 701, 575, 832 | 98, 91, 124 | 6.7 |
| Write p99 at 250,000 rows/s, ms. Stemma's is fsynced twice. | 3.6, 4.5, 2.6 | 10.5, 9.7, 7.4 | 0.35 |
| Bytes a row, with labels and index | 1.13, 1.13, 1.13 | 1.67, 1.66, 1.86 | 0.68 |
| Peak memory of all processes, GiB | 1.84, 1.92, 1.86 | 5.6, 5.7, 5.3 | 0.34 |
| One series for an hour, ms | 0.59, 0.95, 0.56 | 0.78, 0.70, 0.79 | 0.76, and slower on one machine |
| `sum by(pod)(rate(x[5m]))` of 969 series, ms | 2.9, 4.9, 2.8 | 11, 11, 13 | 0.25 |
| The same of 51,000, ms | 86, 109, 74 | 431, 585, 660 | 0.19 |

These loads are harder. VictoriaMetrics' median is in brackets.

| Trial | Rows per CPU-second, thousands | Write p99, ms | Bytes a row | Peak GiB |
|---|---|---|---|---|
| `small-tenants`: 12,000 of them, 50 rows a request | 82, 97, 93 (43) | 7.3, 9.2, 31 (7.4) | 2.1 (5.7) | 2.2 (6.9) |
| `churn` | 173, 180, 218 (26) | 6.6, 6.8, 5.9 (1,742) | 4.8 (17) | 6.3 (10.6) |
| `backfill` | 421, 384, 509 (77) | 5.2, 6.2, 5.1 (9.7) | 2.8 (3.7) | 2.2 (6.5) |

## By development builds of 0.8.0

### A dense kill

A development build and 0.7.1 ran in turn, three times each, with `--after 20s --requests 300` added. No request failed. The host was short of CPU in the last run of 0.7.1.

| Build | Seconds to three copies | Seconds until warm | Write p99 in ms: calm, healing, until warm | Query p99, likewise |
|---|---|---|---|---|
| 4ea1c8dd | 1.5 | 19 | 4.9, 7.8, 6.6 | 5.5, 6.4, 5.5 |
| | 1.6 | 18 | 4.2, 8.6, 6.3 | 4.9, 6.3, 5.1 |
| | 1.7 | 21 | 4.7, 13, 12 | 4.9, 12, 14 |
| 0.7.1 | 10.3 | 28 | 5.9, 49, 27 | 6.6, 73, 39 |
| | 7.7 | 23 | 4.2, 7.3, 7.3 | 5.2, 7.6, 7.7 |
| | 10.9 | 31 | 9.3, 22, 13 | 9.7, 23, 14 |

### A wiped disk among 60 nodes

These are single runs of the case `stemma bench recover lost-disk` on 32 cores, with every node's metrics read each second and without the final proof. The second began from a stopped copy of the filled cluster.

| Build | Lost | Cap | Seconds | Disk speeds | Write p99, and the calm's |
|---|---|---|---|---|---|
| aefab6ed | 79 MB | 400 kB/s | 22.8 | 8.7 | 184 ms, 81 ms |
| c72a345c | 79 MB | 400 kB/s | 21.3 | 9.3 | 264 ms, 82 ms |

The load alone takes nearly a third of each cap. In the seconds after the rebuild, the write p99 reached 1.3 and 0.8 s. One run of an earlier build [took 45 s](rebuild-on-slow-disks.md#sixty-nodes).

### Floods of writes

Beside `stemma bench fair series --calm 3s --duration 7s`, one run of ac124eff raised the other tenants' write p99 from 2.5 to 28 ms, and their query p99 from 3.7 to 46.

Build e7736429 ran `burst` three times, with the load on other cores. In it, 200 senders write 100,000 series as fast as they can, and were served 3.3 to 3.5 M rows a second.
The others' write p99 rose from about 2.5 ms to 20, 24 and 36. Their query p99 rose from 3 or 4 ms to 27, 33 and 20, and all their requests were served.

Build 6e0d6e2a ran in turn with the manual's runs. Beside `series` its write p99s were 19, 15 and 18 ms, and its query p99s 189, 42 and 50. Beside `burst` they were 17, 19 and 16, and 11, 19 and 11.

### The cost of a row

At 180,000 rows a second, `stemma bench fleet cost --sticky` [gave](fewer-wake-ups.md) 142, 163 and 151 thousand, where 0.7.1 gave 91, 102 and 94. With about 120 rows a request, `stemma bench ingest small-requests` gave 191 to 200 thousand, against 173 to 180.
