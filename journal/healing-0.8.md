# Healing in 0.8.0: what stands in the way

[The table for 408 nodes](where-the-time-goes.md) is of 0.7.1, and must be made again for this release. [Performance](../docs/performance.md#dense-nodes) has the dense heal at full size.

| Gap | The measurement | What to try |
|---|---|---|
| A dense heal takes 1.5 to 1.7 s after a kill, and a plain copy of its 2.5 GB 1.2 s. One after a pause took 8 s, [probably for the machine's fresh memory](a-slow-return.md#the-pause) | [The receiver's cores are 80% busy](shipping-the-log.md#at-full-size), about half of that with live rows whose series are all new to it | Fewer bytes, or cheaper first rows. Direct writes and halving the largest cell did not help. |
| The node is warm after 18 to 21 s, and after 37 s from a wipe. The roofline is about 16 s | [Its cores are full throughout](warming-up.md#where-the-time-goes-at-full-size), and the profile is flat | Less fresh memory. |
| The write p99 in a heal is 1.5 to 2.8 times the calm's, and once was 63 times | All nodes of the benchmark share a disk, and in that run another benchmark did too | Measure with a disk for each node. Four missed hours and the messy case are not measured at full size. |
| On 102 dense nodes, some of the largest tenant's requests are refused in a zone's cut or restart | [Four runs](the-target.md) | [Five causes, in order](the-target.md#what-is-left-the-largest-first). |
| A small rebuild among 408 nodes goes at 33 disks' speed, and its middle at 85, where 75 is required | [Its tail](rebuild-at-400.md#the-second-run) | Trace the members that lack writes of the open day at its end. |
| 1,000 small nodes take 99 s to three copies, and routes grow with the square of the fleet | [One run, on full cores](a-thousand-nodes.md) | Repeat it with cores to spare. |
| In a dense zone's cut, p99s rise 2 to 7 times at 34% busy, and the largest tenant has queries refused at 56% | [The worst seconds](a-dense-zones-queries.md#at-full-size) are those in which stand-ins learn their series or a node collects garbage | Make a stand-in's first rows cheaper. Trace the first tenth of a second of a flood of writes. |
| A large new tenant swamps the three nodes of its first shard | [A harder start](where-the-time-goes.md#a-harder-start) | [Fixed on 24 nodes](starting-at-full-load.md). On 102, its writes still [need 100 s](the-target.md#the-fourth-run). |

Two failures of the simulator showed on a schedule that no commit has, and each now has an aimed test and a fix. A new node whose registration was repeated counted as having lost its data, if the cluster had formed or another controller taken over in between. Control now stores the first answer.
And nodes stayed split between two controls that took themselves to have the same addresses, since each node called only the one that answered it. A node whose peers go on showing records of another era now tries the other addresses. The schedules are lost, so it is not certain that these were their causes.
One of about 470 storms with deleted series raised a doubt that no harm explained, and its seed passes on every commit that was tried: 5fee269a, 1aa0aef0 and later ones. Any change that redraws the schedules may meet that again.

## Runs at full size

All ran on an idle virtual machine with 32 cores, 128 GiB and one disk, with new seeds. No answer was wrong, and every run is here. None ended with the proof by wiping.
**0.7.1 did not run beside them,** for lack of time, so its figures are from other runs.

### A lost zone of dense nodes

Build 26de47d4 ran [the manual's command](../docs/benchmarks.md#a-lost-zone) with `--calm 65s`, alone. A run takes nine minutes, and a third follows the table. Three attempts before them did not start, because `nft` was missing.
The p99s are in ms: the calm's, and then those of the worst ten seconds of the calm, the cut and the return.

| | Target | Seed 26854 | Seed 2329 |
|---|---|---|---|
| Busy in the calm; `load_factor` | 40% | 43%; 1.85 | 35%; 1.96 |
| Survivors' worst CPU ÷ calm: cut, return | 1.65 | 1.64, 1.26 | 1.47, 1.53 |
| The same over each whole phase | | 1.11, 0.93 | 1.27, 1.18 |
| The busiest survivor's cores: calm, cut, return | | 2.5, 3.6, 3.2 | 1.9, 3.3, 3.3 |
| The largest tenant's writes | | 13; 130, 2,007, 443 | 8.8; 35, 31, 43 |
| Its queries | | 257; 304, 9,413, 433 | 124; 212, 26, 412 |
| Others' writes | | 8.3; 123, 1,228, 387 | 5.8; 15, 17, 44 |
| Their queries | | 7.3; 58, 1,176, 374 | 5.2; 8.6, 10, 25 |
| Worst p99 ÷ calm, in that order | 2.5 | **159, 37, 148, 162** | **4.9, 3.3, 7.5, 4.8** |
| Refused, all of them the largest tenant's queries | None | **2,921** of 476,842 queries | **99** of 504,315 |
| Failed otherwise | None | None | None |
| Seconds to three copies; to converge | 15, at 50% busy | 2.0; 48 | 1.8; 47 |
| The slowest status, s | | 2.7 | 0.8 |

The ratios of CPU flatter. Each series came every 10 or 11 s, not every 20, which hides work that is done for each series. And the first run's return was cheaper than its calm, so that calm probably had other work in it.
The first run's stall hit every kind of request, and is not traced. The host withheld only 9 CPU-seconds in that run. All six nodes shared the disk, which is a suspect.
The largest tenant's queries had a p99 of 124 and 257 ms with no fault at all, which [was traced later](a-dense-zones-queries.md): control had not yet balanced these fleets.

Build 72c04b11, which sheds later, then ran seed 28176 at 41% busy. The survivors' worst CPU was **1.69** times the calm's in the cut, and 1.19 in the return. Three copies took 1.7 s, and **1,348** of the largest tenant's queries were refused.
The p99s, calm and worst, were 15 and 299 ms for its writes, **2,587** and 4,619 for its queries, 11 and 238 for others' writes, and 7.5 and 220 for their queries. **170 requests failed in the calm,** the first with a 429.

### A dead machine

Build 72c04b11 ran `stemma bench recover dead-machine --node-flag=--memory-bytes=1GiB --node-flag=--keep-log=30s` once, with seed 16566. The host withheld 417 CPU-seconds.
It rebuilt 912 MB in 43.7 s, which is 85% of the disks' caps, and 111% of a roofline that assumes 77% of them. Every request was served. The worst p99s of the four kinds were 1.6, **8.2, 6.8 and 10.7** times the calm's, against a target of 2.

### A dense kill

Build d3982c0d ran twice, alone. [The manual](../docs/performance.md#dense-nodes) has the command and the times.

| | Target | Seed 29876, one heal | Seed 4833, two heals |
|---|---|---|---|
| Seconds to three copies | 2.8 | **3.1** | 2.1 and **7.3**; their order was not kept |
| Seconds until warm | 0.7.1's | 34.5 | 27.9, then **64.4** |
| Write and query p99 ÷ calm, until warm | 2 | 1.6, 1.2 | **9.0, 6.9** |
| The same in the heal alone | | 2.0, 1.3 | 2.0, 1.4 |
| Rows for a CPU-second in the calm | | 85,000 | 75,000 |

The host withheld 114 CPU-seconds over the second run and the two benchmarks after it, against 25 for the first. That may explain its p99s, but nothing shows that it does.
Earlier, 04ed3f2f and 0.7.1 had run in turn, three times each:

| Build | Seconds to three copies | Write p99, ms | Query p99, ms | Seconds until warm |
|---|---|---|---|---|
| 0.7.1 | 7.6; 11.9; 12.7 | 13; 33; 319 | 23; 43; 726 | 24; 33; 39 |
| 04ed3f2f | Not reported; 2.1 and 2.3; 2.4 and 2.8 | 12 and 9; 9 and 15; 140 and 11 | 8 and 7; 6 and 8; 17 and 9 | 38 and 65; 33 and 50; 33 and 55 |

The calm's p99s were 5 to 7 ms, and 10 to 11 ms in the newer build's last run. A plain copy of the missed bytes took 0.3 to 0.8 s. The newer build [ships log records](../docs/repair.md#how-rows-travel), and so fetched 1.8 and 2.5 GB where 0.7.1 fetched 0.6.
The host withheld CPU in the last two runs of 0.7.1, so its first is the fairest. A time limit stopped the newer build's first two runs before their ends. No request failed in the five runs that reported that.

### Two dense clusters side by side

Each cluster had 16 of the 32 cores, and they shared the disk. [The manual](../docs/performance.md#dense-nodes) has the figures. Each case ran once, and not three times in turn.

| Runs | Build | Conditions |
|---|---|---|
| A kill; two kills; a minute's outage; 0.7.1 beside the last two | The [changes to the warm-up](warming-up.md#where-the-time-goes-at-full-size), with replay in steps of up to 128 writes, which is not in the release. It still sifted dense parts | The host withheld under 6 CPU-seconds in each. All free memory had been touched once before the two kills. The lone kill's warm-up overlapped its neighbour's heal, which probably explains its 57 ms. |
| Wipe, pause, roll, early proof, and capped links beside 0.7.1 | Those changes without the steps, and with the rule on sifting | The host withheld 762 of 8,190 CPU-seconds. |
| Capped disks | [An earlier build](shipping-the-log.md#at-full-size) | |

The early proof had three copies after 3.0 s. The pause's 8.2 s is not traced, and an earlier build took 3.6 s. The roll misses its 50 ms in the worst ten seconds.
Four missed hours, the reference heal and the messy case were not run.

### Queries that queued, and a flood of writes

Build d3982c0d ran both three times, side by side on 16 cores each. The flood ended in the first 40 s of the other's 180. The manual has the p99s of [the zone](../docs/performance.md#on-one-machine) and of [the flood](../docs/performance.md#beside-a-bad-customer).

| | Target | 0.7.1 | Seeds 29876, 4833, 5826 |
|---|---|---|---|
| The calm's query p99 | 250 ms | 24 to 65 s, at 61 to 66% busy | 17, 17, 23 ms, at 52 to 58% |
| The event's worst | 2 s | 94 to 102 s | 88, 86, 167 ms, and none refused |
| Seconds to three copies | | 23 to 26 | 13.7, 4.7, 2.9 |
| Survivors' worst CPU ÷ calm: cut; return | | | 1.49, 1.29, 1.25; 1.46, 1.29, 1.27 |
| Beside the flood, write p99 ÷ calm | 5 | Up to 25, before 0.7.0 | **6.3, 7.2, 6.8** |
| Query p99 ÷ calm | 5 | | 4.5, 3.3, 3.8 |

Before, the flood had raised ac124eff's write p99 from 2.5 to 63 ms, and its query p99 from 3.7 to 56. These were the manual's runs of a cut of 32 s, at other loads:

```sh
stemma bench fleet zone-cut --node-cores 1 --live ROWS --queries QUERIES --sticky --calm 10s --hold 32s --days 3 --verify 0.002
```

| Build 6b09068b | Cores busy | Failed | Largest tenant's writes | Others' writes | Queries | Three copies after |
|---|---|---|---|---|---|---|
| 360,000 rows/s | 32% | None | 13, 74 | 8.3, 35 | 8.3, 44 | 9.0 s |
| 720,000 rows/s | 52% | None | 26, 109 | 15, 56 | 16, 129 | 8.2 s |
| 1,100,000 rows/s | 71% | 7% of queries, and 12 writes | 67, 3,900 | 23, 77 | 61, 17,000 | 10.7 s |

[Later runs](zone-cut-at-load.md#with-followers), on a host that was short of CPU, were far worse even in their calm.
