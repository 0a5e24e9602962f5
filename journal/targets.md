# Every target beside its figure

The [manual](../docs/performance.md) and [the earlier runs](earlier-runs.md) have each figure's method, build and runs, and no targets: its readers never saw them. This page keeps the score. A *must* was
required, and an *aim* hoped for. Misses of a must are in bold, and link to what is known of the cause. Figures marked † are a10462f's, and have not been measured since.

## The targets of 0.8.0

Where a measure is also among the older targets, these replace them. A ratio to calm is that of the p99s, whose times are in the manual.

### A dense node

| Measure | Must | Aim | Figure |
|---|---|---|---|
| Three copies after a kill and 300 M missed rows | 2.8 s | 1 s | 1.7 to 1.9 s in three runs, in turn with 0.7.1's 7.9 to 11.9 |
| After a minute's outage | 1.5 s | 0.5 s | 0.77 s in one run of an earlier build |
| After four hours | 15 s | | Not measured |
| Ratio to calm until warm | 2 | 1.3 | After a kill, writes 1.4, 1.6 and **2.2**, and queries at most 1.2. In single runs, 1.9 after a pause and **2.1** after a wipe |
| A rolling restart | No failure; 50 ms | Twice the calm | No failure; **[50 to 70 ms](a-slow-return.md)** in the worst ten seconds |
| Warm after a restart | No slower | 5 s | 18 to 20 s, against 25 to 29 |
| Disks, and links, at 150 MB/s | No slower | | 18.9 s against 18.8, and 7.2 against 7.9, in single runs of earlier builds |
| The reference heal's ratio to calm | 2 | 1.3 | Writes 1.7, **5.4 and 2.5**, at 6e0d6e2a or shortly before |
| `cells` at full size | 2 | 1.3 | Not measured |
| Rows for a CPU-second in that calm | No worse | | 79,000 to 88,000, against 85,000 to 88,000 |

### A lost zone

| Measure | Must | Aim | Figure |
|---|---|---|---|
| Survivors' CPU ÷ calm | 1.65 | 1.5 | **1.67,** 1.46 and 1.32, at 34, 56 and 72% busy, in cuts of 38 s. **2.0** in the return from one of two minutes |
| Every kind's ratio to calm, at 40% busy | 2.5 | 1.5 | **[2.3 to 7.3](a-dense-zones-queries.md#at-full-size)** at 34% in a cut of 38 s, and **16 to 117** in one of two minutes, on a host that was short of CPU |
| Everything is served, up to | 55% busy | 65% | **Not even 34%** in a cut of two minutes, in which 367 of the largest tenant's queries were refused. A cut of 38 s had all served at that load |
| At 70% busy | Every write; 99.9% of others' queries | | **1,326 writes were refused** at first; 203 of the others' queries |
| Three copies after the return, at 50% busy | 15 s | 5 s | 3.3 s at 56% |
| The queries that queued: the calm's p99; the event's | 250 ms; 2 s | 50 ms | 17 to 23 ms; 86 to 167 ms |
| Others' ratio to calm beside a flood of writes | 5 | 2 | **[4 to 8](pacing-with-a-floor.md)** beside a burst, and **7 to 19** beside new series |
| 1,000 nodes lose a zone: status | 3 s | | **[78 s](a-thousand-nodes.md),** and three copies after 99 s, on full cores |

### A dead disk or machine

| Measure | Must | Aim | Figure |
|---|---|---|---|
| From death to three copies, on six small nodes | 100 s | 70 s | 60 s |
| Speed on 60 nodes | 11 | 13 | **8.3 and 8.0;** 13.5 and 12.1 from 5% to 95% |
| Speed on 400 nodes | 75 | 90 | **[33](rebuild-at-400.md#the-second-run)** at caps of 1 MB/s; 85 from 5% to 95% |
| An aged fleet, by the planner: the median; the worst bound | 83; 70 | 90; 80 | [86; 81](using-the-whole-zone.md) |
| From death to three copies of 5 TB | 9 minutes | 7 | Not shown: 8 to 11 by extrapolation, with the wait |
| Ratio to calm meanwhile | 2 | 1.3 | **4 to 7** on 60 nodes, and **2.1** on 408 |
| A machine of four nodes: share of its roofline | 75% | 90% | **[68 and 57%](machines-and-roles.md#a-machine-of-four-nodes-among-nine)** in small runs; 85% of the disks' caps in [one larger](healing-0.8.md#a-dead-machine) |

### The cost of a row

The ratios are to 0.7.1, from the two of three rounds in which it kept up. [The target's own table](the-target.md#the-fourth-run) is missed in every row, on a quarter of the fleet.

| Measure | Must | Aim | Figure |
|---|---|---|---|
| Rows for a CPU-second | 1.6 | 2.5 | 1.73 and 1.74 |
| With few queries | 2 | 3 | 2.17 and 2.10 |
| Small requests | 1.5 | 2 | **1.22 and 1.09** |
| Round robin ÷ sticky | 0.85 | 0.95 | **0.76 to 0.80** |
| A batched threshold alert | 0.25 ms | 0.15 ms | **0.26 to 0.30 ms,** at 6e0d6e2a or shortly before |

### Deletions and slow queries

With 100 deletions, 19 of 20 kinds of query took at most 1.41 times as long, and **one 1.81 times,** where 1.5 is the most. An erasure of 100 GB was not measured. Neither were the targets for the slowest ordinary queries, whose work was not done.

## The targets of 0.7

Where a measure is also among the [earlier targets](#earlier-targets), these replace them. The figures of heals are from [pooled runs](pooled-heals.md), and most others from the manual.
Many are one or two runs of earlier builds, so their verdicts are as last measured.

### No client feels a heal

| Measure | Must | Aim | Figure | Verdict |
|---|---|---|---|---|
| Write and query p99 ÷ calm: `parts`, at a third of its size | 2 | 1.3 | Four heals shortly before 677e7f37, on one disk: writes 1.8 to 2.7 from 3.7 ms, and queries 1.2 to 1.4 from 3.8. With the sources on tmpfs, 1.5 and 1.0, on about 2,500 queries | **[Missed by writes on a shared disk](last-of-the-tail.md#parts-is-bound-by-the-disks-queue)** |
| The same in `cells`, at size 0.4 | 2 | 1.3 | Three heals of 52396b2d: writes 1.2, 1.2 and 2.1, and queries 1.1, 1.4 and 2.4, from calms of 3.3 to 4.5 ms | Met by the medians; **[missed in one run](brief-repairs.md)** |
| The same after a kill | 2 | 1.3 | Nine heals of 677e7f37: writes 1.7 (6.8 ms from 4.0), and queries 1.6 (7.5 from 4.8). 0.6.0 had 4.5 and 3.8 | [Met](last-of-the-tail.md#beside-the-release), in each of three runs |
| The same after a wipe | 2 | 1.3 | Ten heals of 677e7f37, in one run: writes 2.4 (8.1 ms from 3.4), and queries 2.5 (9.9 from 4.0). 0.6.0 had 8.9 and 11 | **[Missed](last-of-the-tail.md#beside-the-release)** |
| The same in `zone-return`, at size 0.1 | 2 | 1.3 | One run of 747762d6: queries 1.1, from 5.9 ms. Writes took 77 ms from a calm of 78, whose cause has since been removed | Met once by queries; [not shown for writes](brief-repairs.md#zone-return) |
| The same after a pause | 2 | 1.3 | Six heals of 677e7f37: writes 1.3 (5.5 ms from 4.3), and queries 1.4 (6.7 from 4.8). 0.6.0 had 4.1 and 3.6 | [Met](last-of-the-tail.md#beside-the-release), in each of three runs, but probably by a slower heal |
| Calm p99s, and rows per CPU-second | No worse than 0.6.0 | | Before kills, 677e7f37 had 4.0 and 4.8 ms against 4.7 and 5.5, and 23,500 to 24,900 rows against 21,900 to 24,100. At 52396b2d, `cells` was no worse, but short calms in `parts` had 4.2 to 8.3 ms against 4.0 and 4.5 | Met in `heal` and `cells`; not shown in `parts` |
| The reference heal's time | No worse than 0.6.0's 0.49 s | 80% of a plain copy's rate | Medians at 677e7f37, with 45 M missed rows, not the reference's 300 M. Kill: 0.36 s against 0.61. Wipe: 0.26 against 0.51. Pause: 0.92, against two heals of 0.60 and 1.02, and an earlier one of 0.43 | Met after a kill and a wipe; **[missed after a pause](last-of-the-tail.md#beside-the-release)** |
| `parts`: share of a plain copy's rate | 60% | 85% | 46 and 59% on two machines shortly before 677e7f37, at a third of its size. 49% with the sources on tmpfs | **[Missed](last-of-the-tail.md#parts-is-bound-by-the-disks-queue)** |
| `cells`: time ÷ 0.6.0's | Half | A fifth | 0.47 by the medians, at 52396b2d: 0.34, 0.40 and 0.34 s against 0.64, 0.72 and 0.75 | [Just met by the medians](brief-repairs.md); two of the three pairs were over half |
| With cores 80% busy: the heal's time ÷ its idle time | 8 | 4 | 6.0 and 6.9: two heals shortly before 677e7f37 took 2.19 and 2.51 s, against that build's median of 0.36 on another machine. One on a host that was short of CPU took 4.08 s | Met in the two quiet runs |
| With cores 80% busy: p99 ÷ that load's calm | 3 | 2 | In those two, writes 1.4 and 2.7 (53 and 54 ms), and queries 2.2 and 3.8 (98 and 86 ms) | Met by writes; **[missed by queries in one of two](last-of-the-tail.md#a-cold-node-sent-all-its-queries-to-one-source)** |
| Beside a bad customer: others' p99 ÷ calm | 10 | 2 | Single runs of ac124eff, of 7 s each, from calms of 2.3 to 3.9 ms. Beside four readers, 1.1 to 5.9. Beside three writers, at worst 11, 12 and 25 | Met beside readers; **[missed beside writers](last-of-the-tail.md#floods-of-writes)** |

### Dense nodes

The target is 50 M rows a second of a billion series on 400 nodes, shown first on three nodes of four cores and 16 GiB. The figures are single runs, [those of a kill on 00276436](dense-heals.md#what-the-slow-run-was) and of a wipe on c1897540. No heal was timed on the final build, and 0.6.0 was not run beside them.

| Measure | Must | Aim | Figure |
|---|---|---|---|
| Calm p99 of writes, and of queries | 10 ms | 5 ms | 5.0 and 6.1 ms. Met |
| Those ÷ calm in a heal, after a kill and after a wipe | 2 | 1.3 | After a kill, 1.8 (7.4 ms from 4.2) and 1.4 (7.6 from 5.2) in the one run with default processors, but 3.9 (20 ms) and 3.8 (23 ms) with `--cores 4` on a busier host. **Missed,** and not run again: 7.9 (40 ms) and 15 (93 ms) after a wipe |
| The heal of four missed hours, or 5.4 billion rows | 30 s | 70% of a plain copy's rate | **Probably missed:** 3.36 billion rows took 25.4 s, at 12% of a plain copy's rate. That [extrapolates](dense-heals.md#four-missed-hours) to 31 to 37 s |
| From a node's start to serving its own clients at twice the calm p99 | 10 s | 3 s | Met after a kill, at 0.1 and 1.8 s, while the node still passes requests on. **Missed,** and not run again: over 19 s after a wipe |
| Live heap for an active series | 450 bytes | 300 bytes | 308 bytes. Met, but not the aim |
| Query p99 with 9 M series in a day of churn | 50 ms | 15 ms | 35 ms in one run. Met; [not the aim](label-deltas.md#the-second-in-a-day-of-churn) |
| Rows per CPU-second for each copy ÷ a single VictoriaMetrics' | 2 | 4 | 2.2 and 2.3, at full size on shared cores. Met; [not the aim](cost-per-row.md#dense-nodes) |
| Cost for a row on 24 to 48 dense machines, with a kill and a zone cut | Level | | **Missed:** [2.0 to 2.5 times](dense-fleet.md#the-run) that on three nodes, in one run while shards still moved |

### A lost 5 TB disk

| Measure | Must | Aim | Figure | Verdict |
|---|---|---|---|---|
| Disk speeds for 5 TB on 400 nodes, fitted from two sizes | 65 | 75 | 55, with a start of 5 s. The raw runs gave 51 and 53 | **[Missed](fleet-on-many-machines.md#two-sizes-and-uneven-disks)** |
| The same with uneven disks and one receiver at a third | 55 | 70 | 60, in one run of one size, with no fit | [Met in that run](fleet-on-many-machines.md#two-sizes-and-uneven-disks) |
| Share of the roofline on 30 and on 60 nodes | 85% | 95% | On 60, 74% in one run from a stopped copy. Earlier builds had 62, 35 and 69%. 30 nodes were not run with the last changes; 24 on four cores had 93, 88 and 85% | **[Missed](rebuild-on-slow-disks.md#what-follows-a-rebuild)** |
| Write and query p99 ÷ calm meanwhile | 2 | 1.3 | On 408 nodes, the larger loss's worst ten seconds had 702 ms for writes and 181 for queries, against 72 and 28 just before. On 60, writes 3.2 (264 ms against 82) and queries 1.9 (15 against 8). On 24, writes 7 to 12 | **[Missed](rebuild-on-slow-disks.md#what-clients-wait-for)** |
| From a lone node's death to three copies of 5 TB | 25 minutes | | Not measured. The wait of 15 minutes and the fit give 25.1, on disks of 150 MB/s | |
| A full-size node: proven after a reboot | 5 s | 2 s | 0.30 s with all its parts, 8% of its blocks and 0.7% of its series. At 7% of the size, 1.1 s | [Met at that size](label-deltas.md#the-parts-of-5-tb) |
| Its idle CPU | 5% of a core | | 1.6% in the first of those runs | Met at that size |
| The ETA's error, from a fifth of the way on | 30% | 15% | On 408 nodes, medians of 30, 18 and 8%, and 69, 50 and 45% at worst. On 60, a median of 17%, and 52% at worst | **Missed** |
| A run of 60 nodes or more that ends with the proof by wiping | One | | One on 60 nodes, of all 208 million rows, and one on 408, of a sample of 1.2 million | Met |

### A zone lost at full load

These are for the worst ten seconds of a two-minute cut and the return, with default settings and cores a third busy, on 12, 100 and 400 nodes.
Each figure is one run. On 12 and 100 nodes it is of [a cut of 32 s](zone-cut-at-load.md#with-followers), by 1ada7388, and the 12 were only 27% busy. The full two minutes have not been run on 12 or 100, nor beside 0.6.0. [The 408](fleet-on-many-machines.md#the-lost-zone-again) ran fe4c07c6 and were a fifth busy. Their ratios are the worst sender's.

| Measure | Must | Aim | Figure on 12, 100 and 408 nodes | Verdict |
|---|---|---|---|---|
| Writes and queries served, for every tenant | 99.9% | 100% | 100%; 100%; 100% | Met. An earlier run on 408, with a starved machine, had 96.3% |
| The largest tenant's write p99 ÷ calm | 3 | 1.5 | 3.1 from 11 ms; 1.45 from 87 ms; 3.3 from 194 ms | Met on 100. **Missed narrowly on 12 and 408** |
| Other tenants' write p99 ÷ calm | 3 | 1.5 | 3.1 from 5.2 ms; 6.3 from 3.9 ms; 3.1 from 39 ms | **Missed** |
| Query p99 ÷ calm | 3 | 1.5 | 2.8 from 6.2 ms; 6.4 from 5.9 ms; 4.3 from 85 ms | Met on 12. **Missed on 100 and 408** |
| From the return to `three_copies` | 15 s | 10 s | 9.5 s; 10.6 s; 18.7 s, and false once more at 28 s | **Missed on 408** |
| CPU for a row on 408 nodes ÷ on 24 | 1.25 | 1.1 | 1.29, or 1.58 against an earlier and quieter run of the 24 | **[Missed](fleet-on-many-machines.md#the-lost-zone-again)** |
| 1,000 nodes converge after a partition | A minute | | 32 s at 0.2.0. At 73ed564e they started in 56 s, and then [overwhelmed the machine during the cut](zone-cut-at-load.md#a-thousand-nodes-and-a-long-outage) | **Missed** |
| A zone of 24 nodes heals four missed hours | 10 minutes | | 48 s for 4,000 steps, but of only 30,000 series: a twentieth of four hours at the fleet's load | Met at that size |

### Rules for every tenant

These have musts and no aims. Besides the figures, rules must give the same series and alerts as Prometheus, keep every confirmed group, and never fire or resolve on a short answer, which are matters for tests.

| Measure | Must | Figure | Verdict |
|---|---|---|---|
| Evaluations a second, of 12,000 tenants on one machine | 3,000 | 3,005, 3,036 and 3,003, with no rows being sent | Met |
| Missed in the calm | Under 0.1% | None of 180,000, three times | Met, [given the cores](evaluating-rules.md#overload) |
| Missed through a killed node | Under 1% | 0.007%, none and none | Met |
| Missed through a lost zone | Under 1% | 0.19%, none and none | Met |
| CPU for an evaluation ÷ vmalert's, the store's included | 0.5 | 0.35 at the full rate, in one run | Met |
| Until another node takes a group over | Two intervals, or 30 s if that is longer | Not measured by itself | |

### Moving in from Mimir

| Measure | Must | Figure | Verdict |
|---|---|---|---|
| `import-blocks` on eight cores | 3 M rows/s | 4.8, 4.6 and 3.9 M | Met |
| A cap on 12 nodes behind nginx, through restarts and a flood | Within 10% | Exactly 5,000 of 5,000, in 20 runs | Met |
| Finding an explosion of a million series | A minute | 4.3 to 5.2 s for its tenant, and 0.8 to 2.7 s for each call after that | Met |

### Ninety-day dashboards

These are ratios of CPU time to a single VictoriaMetrics', from [four runs](earlier-runs.md#dashboards-and-alerts) on two cores of a very busy machine. Two had a fifth of the intended series.
Two had all of them, but only 30 days. No run had both the series and the 88 days.

| Measure | Must | Aim | A fifth of the series | All series, 30 days | Verdict |
|---|---|---|---|---|---|
| A panel's first run: the worst | 1 | 0.25 | 0.81, 0.99 | 0.66, 0.80 | Met |
| The median | 0.5 | 0.25 | 0.48, 0.58 | 0.48, 0.49 | Met in three runs of four |
| A refresh | 2 | 1 | Within 2 for 20 of 22, twice. Subqueries 2.2 to 4.4 | For 5 and for 10 of 11. Subqueries 4.8 and 13; [the others](result-cache.md#at-a-thousand-series) | **Missed** |
| A rule over 30 days ÷ its own first run | 0.1 | | 0.082, 0.057 | 0.053, 0.055 | Met, [partly by a fairer measure](result-cache.md#what-the-benchmark-got-wrong) |
| Alerts: ratio and quantile | 2 | 1 | 0.57 to 0.69 | 0.73 to 1.04 | Met |
| A join | 2 | 1 | 1.9, 1.6 | 2.8, 2.2 | **Missed** at full size |
| Threshold and `absent` | 2 | 1 | 11 to 17 | 8.6 to 23 | **[Missed](small-queries.md)** |

## Earlier targets

| Area | Measure | Must | Aim | Figure | Verdict |
|---|---|---|---|---|---|
| A lost disk | Disk speeds on 400 nodes, for each of three lost nodes | 55 | 75 | 44 and 40 in two runs, with 45 days stored; 95% of it at 69 and 58 | **[Missed](lost-disk.md)** |
| | With one partner at a twentieth of its speed | 35 | 45 | With three such sources, 98% came in 44 s, and the rest not in 90 | **[Missed](lost-disk.md#still-open)** |
| | On 60 nodes | 8 | 12 | 7.8 and 7.6 | **[Missed](lost-disk.md#still-open)** |
| | p99 ÷ calm meanwhile | 1.5 | 1.2 | Writes up to 9, and 13 on 24 nodes; queries 1.3 to 31 | **[Missed](lost-disk.md#still-open)** |
| | Four nodes of 400 destroyed together lose something | 0.5% | | 0.48%, by the planner | Met |
| | Bytes moved to grow by a quarter ÷ the least | 1.1 | | 0.96, by the planner | Met |
| | Queries of past days ÷ a10462f's time | 1.5 | Under 1 | 1.04 to 1.33 by the medians; one pair gave 1.8 | Met; [not the aim](reading-keepers.md#on-a-running-cluster) |
| Zone cut off, 414 nodes | Converged after | 20 s | 10 s | 21 and 17 s, and then false again for 15 s | **[Missed once](zone-outage.md#on-414-nodes)** |
| | Largest tenant's write p99, worst ten seconds | 1 s | Twice calm | 11.5 and 2.0 s in the cuts, 6.5 and 12.2 s after | **[Missed](zone-outage.md#on-414-nodes)** |
| | Its writes served, worst ten seconds | 99.9% | | 87% | **Missed** |
| | Other tenants' write p99 | 5 × calm | 1.5 × | 0.8 to 1.7 s, from 55 ms | **Missed** |
| Frozen zone | Extra CPU with 88 days stored ÷ with one | 1.25 | 1.0 | 1.03, at a quarter of the size | Met once; the noise is as large as either cost |
| Hard recoveries | `cells` ÷ a10462f's time | A fifth | 3 × a plain copy | 0.71 and 0.74 s against 4.7 | Met; the aim has no figure |
| | `parts`: share of a plain copy's rate | 40% | 70% | 28%. A second run took six times as long | **[Missed](packs.md#what-it-gave)** |
| | `slow-source` ÷ the faster alone | 1.3 | 1.0 | 1.12, 0.97 | Met; the aim once |
| | `s3`: with delay ÷ without | 2 | 1.3 | 1.85, 1.87 | Met; not the aim |
| | `compacted`: fetched ÷ missing | 2 | 1.2 | 0.70, 0.88 | Met |
| | `past-barrier`: the same | 2 | 1.2 | 1.79 near noon, and more early in the day | Met at that hour |
| | `rot`: written ÷ stored | 0.1 | 0.01 | 0.011 | Met; not the aim |
| | `zone-return`: share of the disks' rate | 70% | | 85% | Met |
| | p99 ÷ calm in these | 1.5 | 1.2 | Writes 1.2 to 13, queries 2.8 to 333 | **[Missed in every case](heal-stream.md)** |
| Reference heal | Time ÷ ClickHouse 18.16's | 1 | 0.5 | 0.44†; the third pair of runs 0.74. After a pause, 0.16† | Met by the medians |
| | Time ÷ a10462f's | 1.1 | | 1.25 by the medians, on a noisy host. 1.0 at ef94684 | **[Missed as last measured](against-the-release.md#after-fair-shares)** |
| | p99 ÷ calm while it heals | 2 | 1.2 | Writes 1.6 to 12, queries 3.0 to 15. Up to 31† with 9.5 GB | **[Missed](heal-pipeline.md)** |
| | p99 ÷ calm while a replica is away | 2 | 1.2 | 0.68 to 1.36† at peak load; up to 2.8† in the heal trials | Met at peak load; **missed** in some others |
| | A wiped node: share of a plain copy's rate | 50% | 70% | 56 to 67%† | Met; not the aim |
| | 9.5 GB | 60 s | 70% of a copy's rate | 11.5 and 8.1 s†; 50% beside the faster copy | Met; not the aim |
| | A flipped block | 200 ms, 2 MB | 50 ms | 10 to 16 ms, 88 to 140 KB† | Met |
| | Fetched ÷ missing | 1.5 | 1.1 | 1.00 to 1.13†. Ten minutes across midnight: 1.35 to 1.44, and 2.1 after four hours of history | **[Missed in that last case](fetched-bytes.md)** |
| A node that cannot work | Until others hold its seats | 30 s | | 17 to 26 s | Met |
| | Served when a second dies | 99.9% | | 100% | Met |
| | p99 ÷ calm after the first 5 s | 1.5 | 1.2 | 0.3 to 1.5, and once 3.7 | **[Missed once](health.md#on-separate-machines)**; not the aim |
| | The same in the worst ten seconds | 1.5 | | 1.1 to 2.8 | **Missed in 7 runs of 12** |
| | Healthy nodes evicted in an hour of overload | None | | None, on 12 nodes of one machine | [Met](health.md#an-hour-of-strain) |
| | Mean time to find rot on 5 TB | A day | Half a day | 11 to 13 hours, derived from the rate | Met; the aim narrowly |
| | p99 beside the scrub ÷ without | 1.2 | | Medians 1.03 to 1.17; at worst 1.72 | Met by the medians |
| | Bytes written beside a flapping peer ÷ calm | 2 | | 1.2 | Met |
| A bad customer | Others' requests served | 99.9% | | 100% | Met |
| | Their p99 ÷ calm | 3 | 1.5 | Writes 2.0 to 51, queries 3.2 to 39 | **[Missed beside all seven](fair-shares.md#what-still-misses)** |
| | Memory | Its budget | | 61% of it | Met |
| | A lone tenant's speed | 0.95 | | 0.95 to 1.08 | Within the noise |
| Backlog after 30 s | Share of the capacity saved | 60% | 80% | 106 to 180% frozen, 74 to 104% restarted | Met; the aim not in every restart |
| | The same with 3 M series, restarted | 60% | | 55, 57 and 65% | **[Missed twice](overload.md)** |
| Backups | A day's backup ÷ the new bytes | 1.3 | | 1.00 to 1.03 | Met |
| | Backup's rate ÷ a plain copy's | 0.5 | | 0.83 to 3.0 | Met |
| | Restore's | 0.5 | | 0.27 to 1.5 | **[Missed in one run of six](backups.md)** |
| | p99 ÷ calm beside a backup | 1.5 | | 0.9 to 4.4 | **Missed in one run of four** |
| | Beside a restore | 1.5 | | 1.3 to 6.7 | **Missed in three of four** |
| An aged node | Never killed, and everything answered, at 5 TB | | | So at 1, 2.2 and 7% of that, the last cut short | [The full size has not been run](paged-footers.md) |
| | Proven after a reboot | 2 s | | 0.2, 0.5 and 1.1 s at those sizes | Met so far, but it grows |
| | First look-ups ÷ VictoriaMetrics 1.79's time | 1 | 0.5 | Faster in four of six | **[Missed](label-files.md)** for metric names and one pod's series |
| | Share of the store that they read | 3% | | 0.6 to 2.7%, and 8.5% for one instance | **[Missed for that one](paged-footers.md)** |
| | Live p99 beside them ÷ calm | 1.5 | | 1.3, 0.6 | Met |
| | Bytes a row with label files ÷ that peer's | 0.85 | | 0.70 | Met |
| Soak | Growth after the retention | 1.2 | | At most 1.08. Shelves were at 1.20 before they could join | [Met](soak.md) |
| Ingest | Rows per CPU-second ÷ VictoriaMetrics 1.150's | 5 | 10 | 6.7† | Met; [not the aim](cost-per-row.md) |
| | CPU for a row ÷ a10462f's | 1.1 | | 1.06, from two runs | Met |
| | Small requests ÷ a10462f's rows a second | 1.5 | Twice VictoriaMetrics' | About 1.05 at ab27b04. [0.62](against-the-release.md#after-fair-shares) at 68f2cc9, on a noisy host | **[Missed](cheaper-calls.md)** |
| | Write p99, bytes and memory ÷ VictoriaMetrics' | 1 | 0.5, 0.8, 0.5 | 0.35, 0.68, 0.34† | Met |
| Queries | One series ÷ VictoriaMetrics' time | 1 | 0.5 | 0.76†, and 1.35 on one machine of three | Met by the median; not the aim |
| | A rate of 969 series, and of 51,000 | 1, 0.5 | 0.5, 0.2 | 0.25, 0.19† | Met |
| Fleets | 400 nodes, no history: served | 99.9% | | 99.99%† | Met |
| | Converged after a partition: 400 and 1,000 nodes | 60 s | | 27 and 32 s† | Met |
| | CPU for a row at 400 nodes ÷ at 25 | 1.25 | | 1.47† | **[Missed](fleet-at-400.md#cpu-for-a-row-still-grows)** |
| | 1,000 idle nodes: cores | 5, and 1.1 × a10462f's 2.9 | | 3.2, 4.2 | Under 5; **[the ratio missed once](zone-outage.md#idle-nodes)** |
| | MiB a node | 20, and 1.1 × 15 | | 18, 19 | Under 20; **the ratio missed** |
| | KB/s a node | 5 | | 6.5, 31 | **Missed** |
| | 20,000 parts: proven in, index, idle traffic | 1 s, 100 MiB, 5 KB/s | | 0.21 s, 9.2 MiB, 1.3 KB/s† | Met |
| | A second failure, control down, a rolling restart | All served | | All served† | Met |
| | Suppliers of a replaced node | 10 | | 18 of 30 nodes, at 724 MB/s; 8 of 15, at 408 MB/s† | **Missed** in the smaller fleet |
| | Growth from 100 to 125: bytes moved ÷ ideal | 1.3 | | 1.01 to 1.16†. Two runs of five never came to rest | Met |
| | Fullest and busiest node ÷ the mean | 1.2 | | 1.10 to 1.15, and once 1.26† | **[Missed once](placement.md)** |

## Beside the baseline

a10462f ÷ [v0.1.0](baseline.md), on the reference load. v0.1.0's heal took 1.50, 0.88 and 0.98 s, in turn with a10462f's 0.34, 0.37 and 0.48.

| Heal | Rows per CPU-second | Write p99 | Bytes a row | Memory | One series | 969 series | 51,000 |
|---|---|---|---|---|---|---|---|
| 0.38 | 1.16 | 0.81 | 1.00 | 0.93 | 0.59 | 0.06 | 0.04 |
