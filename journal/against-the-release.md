# Measuring against the release

Keepers, the budget, health checks and label files all add work to a node. These runs asked what that costs beside a10462f, and whether the hard recoveries
gained. [The manual](earlier-runs.md#beside-the-first-release) has the commands and the [latest runs](#after-fair-shares). The frozen zone and the idle nodes were [explained and changed later](zone-outage.md).

| Target | Commit | Result |
|---|---|---|
| The reference heal, a tenth longer at most | ef94684 | Met: 0.36, 0.46 and 0.30 s against 0.36, 0.32 and 0.40. The slowest run, 0.46 s, fetched the most: 511 MB. |
| CPU for a row, a tenth more at most | ef94684 | 1.10 by the medians, and 1.05, 1.10 and 1.01 by pairs. [Later](cheaper-calls.md#wrong-guesses) 1.01. |
| A frozen zone costs 1.25 times as much with 88 days as with one | db07eb5 | Missed: 7.3, against 5.0 for a10462f, at a quarter of the size |
| 1,000 idle nodes take 5 cores and 20 MiB each | 3053e74 | Missed in the one run that gave figures: 5.8 cores and 25 MiB, against 2.9 and 14 |
| A lost disk is rebuilt at 8 disk speeds, and the aim is 12 | db07eb5 | No figure: neither run reached its fault |

## The reference heal

[The budget](background-budget.md) had made it 1.7 times slower. That is gone since a58b4da, which pauses merges at a repair's start, though other commits came between the two measurements.
ef94684 has the fault in a scrub's reads that 16905b3 fixed. `bench ingest` scrubs after it has counted the CPU.

## A frozen zone

| Extra CPU-seconds, 15 nodes | One day | 88 days |
|---|---|---|
| a10462f | 6.1, 5.2, 4.4 | 29, 26, 28 |
| db07eb5 | 3.7, 5.4, 7.0 | 43, 40, 31 |

[A seat that inherits only what changed](keepers.md#a-seat-costs-what-changed) should have closed this gap, and here the cost rose. Both builds fetched under 2 MB, so it is not copying.
The worst p99s while the zone healed were 170 to 530 ms for a10462f, and 200 to 290 ms now.

At this size the freeze comes about ten seconds after the history is in place. Work that follows a backfill, such as label files, may therefore be counted as the fault's.
That is a guess. The run that was to be profiled shared a machine with a load average of 400 to 600, and did not reach its fault.

## Idle nodes

Each run was allowed a minute, on the strength of an earlier start of 11 s. That was too little: starts took 21 to 38 s, and two runs of the new build and one of the old were not ready at all.
The virtual machine waited 140 to 510 CPU-seconds for its host in those three.

A CPU profile of 30 idle nodes had one second of samples. Waking tasks was a quarter of it, the collector a quarter, and beats a twelfth. Neither it nor the heap profile showed one cause,
and no profile of a10462f was taken to set beside them. Those nodes took 13 MiB each, so the excess may grow with the fleet. Health's pings are new, and are the first thing to rule out.

## A lost disk

Two runs at full size, 60 nodes and 87 M rows, were stopped in the step that merges the history and waits for it to rest; the second was in a forced `compact`. The machine's load average was 300 to 670.

The first met the scrub's fault, and quarantined about 500 healthy parts. In the second, status said this after the history had been written:

| Minutes after | Fetched | Still to hand over or release | Parts on a node |
|---|---|---|---|
| 7 | 4.5 GB | 539 MB | 2,700 to 3,800 |
| 14 | 5.6 GB | 816 MB | 4,000 to 4,600, on the six that were fetching |

Nodes held 24 to 68 MB each, so the fleet had fetched about twice what it stored, and what was left to move had grown. Whether shelves also keep moving on an idle machine is not known.
Parts were 10 to 20 kB. At that size [a file costs several times its bytes](hard-recoveries.md#capping-a-disk) under a cap, which alone would keep the figure below 8.

## After fair shares

The builds took turns on a 32-core virtual machine, both driven by the newer `stemma bench --binary`. A turn was a heal with `--skip-proof`, and then the reference ingest
with `small-requests --scale 0.5` beside it on other cores. The last three turns were heals alone, on another such machine. They were added because the first six left the question open.

| Build, in order | CPU-seconds spent waiting for the host | Heal, s | Fetched, MB | Reference: thousands of rows per CPU-second | Small requests: the same | Their thousands of rows a second |
|---|---|---|---|---|---|---|
| a10462f | 11 | 0.407 | 439 | 703 | 161 | 632 |
| 68f2cc9 | 19 | 0.437 | 385 | 708 | 167 | 586 |
| a10462f | 2 | 0.342 | 500 | 768 | 172 | 690 |
| 68f2cc9 | 529 | 0.947 | 486 | No figure | 111 | 200 |
| a10462f | 43 | 0.485 | 485 | 733 | 161 | 563 |
| 68f2cc9 | 135 | 0.485 | 410 | 672 | 150 | 394 |
| dc361b5 | 0 | 0.300 | 432 | | | |
| a10462f | 0 | 0.304 | 447 | | | |
| dc361b5 | 1 | 0.467 | 486 | | | |

By the medians the heal takes 1.25 times as long, **which misses the limit of 1.1**, though four of its five runs lie within a10462f's range. A reference row costs 1.06 times the CPU, with one
run below that range. A row of small requests costs 1.07 times, at 0.62 times the rate. That rate falls as the wait for the host rises, in both builds, so the host is the likely cause.
It does not explain the last heal. These runs are too few and too noisy to show or rule out the loss of a tenth.

Time limits of 60 and 75 s were too short. They stopped every reference ingest but a10462f's second, and the slowest heal, before all rows were checked. `recover parts` and `cells` were not run again.

`stemma bench backlog` on dc361b5 met its 60% in all twenty runs, with every row checked. They ran seven, seven and six at once, each with two cores for the cluster and two for the agents.
Rates are in thousands of rows a second; what was saved is the share times the capacity.

| Tenants | | Runs |
|---|---|---|
| 9,000 | Capacity | 219, 202, 243, 228, 272, 263, 265, 299, 286, 258 |
| | Saved | 277, 310, 332, 298, 467, 402, 426, 469, 445, 465 |
| | Share, % | 127, 154, 137, 131, 172, 153, 161, 157, 155, 180 |
| 20 | Capacity | 228, 234, 242, 280, 278, 263, 268, 264, 268, 286 |
| | Saved | 290, 248, 271, 363, 374, 367, 357, 364, 446, 441 |
| | Share, % | 127, 106, 112, 130, 135, 139, 133, 138, 167, 154 |

The agents caught up in 7 to 14 s. The worst five seconds of any run saved 38%. An earlier build's medians were 175 and 161%, of capacities from 160 to 350.
It did not take turns with this one, so the cause of the fall is not known.
