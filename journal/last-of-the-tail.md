# The last of the clients' tail

## The problem

After [giving way](giving-way.md) and [flushing in pieces](flush-in-pieces.md), most single heals kept clients' p99 within twice the calm's. But no p99 rested on 3,000 requests, one heal had taken 2.95 s,
queries suffered on busy cores, and `parts` ran at half of a plain copy's rate.

Unless a section says otherwise, its runs had an idle 32-core virtual machine with one disk, and four cores for each node. *Kill* is this command:

```sh
stemma bench heal --fault kill --backlog 150 --before 10 --span 10 --window 3s --pooled --node-cores 4 --skip-proof --check-rows 200000
```

## Beside the release

**A kill and a pause keep the p99s within twice the calm's, and a wipe does not.** These are the last runs, with `--requests 1000` and a `--pool-file` for each build and fault. The builds took turns,
but there was time for only one run of 0.6.0 after a pause, and one of each build after a wipe. No request failed. Each cell has the p99 in ms, the calm's, and their ratio.

| Fault | Build | Heals, s | Writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|---|
| Kill | 677e7f37 | 0.36, 0.67 | 5.2, 3.7, 1.4 | 5.0, 4.8, 1.1 | 24,623 |
| | | 0.33, 0.31, 0.15, 0.17, 0.61 | 6.7, 3.8, 1.8 | 6.1, 4.4, 1.4 | 24,905 |
| | | 0.68, 0.95 | 7.5, 4.5, 1.7 | 9.3, 5.4, 1.7 | 23,549 |
| | | **All: 8,466 writes and 4,233 queries** | **6.8, 4.0, 1.7** | **7.5, 4.8, 1.6** | |
| | 0.6.0 | 0.51, 0.47, 0.66 | 25, 5.8, 4.3 | 21, 6.7, 3.1 | 21,946 |
| | | 0.46, 0.61 | 14, 3.7, 3.8 | 14, 4.1, 3.4 | 24,139 |
| | | 0.69, 0.65 | 21, 4.3, 4.9 | 24, 4.8, 5.1 | 23,270 |
| | | All: 8,063 and 4,032 | 21, 4.7, 4.5 | 21, 5.5, 3.8 | |
| Pause | 677e7f37 | 1.02 | 5.8, 3.6, 1.6 | 7.0, 4.3, 1.6 | 25,759 |
| | | 0.48, 0.40, 1.01 | 5.1, 3.8, 1.4 | 6.3, 4.1, 1.5 | 25,858 |
| | | 0.83, 1.01 | 5.5, 5.1, 1.1 | 6.7, 5.8, 1.2 | 22,812 |
| | | **All: 9,515 and 4,757** | **5.5, 4.3, 1.3** | **6.7, 4.8, 1.4** | |
| | 0.6.0, with 1,619 queries | 0.60, 1.02 | 17, 4.0, 4.1 | 16, 4.6, 3.6 | 23,985 |
| Wipe | 677e7f37, with 3,001 queries | 0.35, 0.42, 0.28, 0.22, 0.22, 0.24, 0.48, 0.41, 0.19, 0.19 | **8.1, 3.4, 2.4** | **9.9, 4.0, 2.5** | 25,380 |
| | 0.6.0, with 1,019 | 0.51, 0.51 | 35, 4.0, 8.9 | 49, 4.6, 11 | 23,670 |

Kills vary more than the release's: the median is shorter, but the slowest is longer, and one run of three was slower throughout. The wipe's tail was not traced. `cells` and `zone-return` were not run again.

## What the benchmark needed

| Change | Why | What it does to the figures |
|---|---|---|
| `--pool-file` gathers the requests of several runs | A pool of 3,000 took 55 s, and two builds need three turns each. Turns of 1,000 take about half of that, and their pool is as large. | Each cluster is younger. It heals two or three times, and so never gets as far as deleting its log. |
| The load no longer runs for a second before the fault, or before the calm to count its rate | Neither second was judged. | Heals follow each other more closely. |
| `--node-cores` no longer sets `--cores` | That turned off the [spare processor](giving-way.md#a-core-that-stayed-idle), which a default node has. No earlier pooled figure had it. | In `parts` it gained nothing. |
| 24 GiB of the machine's memory is touched before the first run | A fresh virtual machine pays for each page's first use. | Both builds gain. It is not part of the benchmark's code. |

## The first pool of 3,000 missed

Seven kills on one cluster, with the nodes' code as at 9ae66cde, had a write p99 of 13.1 ms from a calm of 3.8, and a query p99 of 8.7 from 4.6. Single heals had hidden that.

| Heal | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Seconds | 0.64 | 0.36 | 0.21 | 0.20 | 0.26 | 0.91 | 1.39 |
| Write p99, ms | 13.4 | 6.2 | 5.7 | 5.2 | 4.9 | 18.1 | 12.6 |
| Query p99, ms | 17.6 | 6.3 | 5.4 | 4.8 | 5.5 | 9.6 | 8.0 |

Two traced heals of as many rows, on nodes of one core, both waited for a routine flush. The run's first took 5.1 s against the second's 2.7, and also waited for a label file of all 300,000 series.
That is the likeliest cause of the heal of 2.95 s, which has not recurred. A repair now interrupts a routine flush.

## Deleting the log stalled commits

In heals 6 and 7, writes suffered more than queries, which points at the disk. By an estimate, that is also when the kept log passes its 2 GiB and segments begin to be deleted.
This file system is mounted with `discard`, so freeing a file sends the disk a request that commits must wait behind.

A small program deleted 128 MiB beside a loop of writes and `fdatasync`, on a shared machine. It paused for 2 ms between steps, which the node does not.

| How | Slowest commit meanwhile, ms | Time to delete, ms |
|---|---|---|
| At once | 14.9, 11.6, 13.9, 20.8 | 32 to 50 |
| **In steps of 4 MiB** | 2.2, 1.6, 2.0 | 122 to 137 |
| In steps of 1 MiB, one run | 7.5 | 370 |

Truncation destroys bytes that a plain deletion would leave to others. So a segment is shrunk only once its name is durably gone, it has no other link, and a lease shows that nobody else has it open.
Parts are still deleted at once, and a large merge can stall commits in the same way.

**Its gain in a heal was not shown.** The runs that were to compare it ended after five heals, probably before any deletion.

## A cold node sent all its queries to one source

A node that has just returned passes its clients' queries on, and every node preferred the same member. That source then had two thirds of the reads, where it had half a moment before.
A cold member now picks either one, and needs two calls where it made three.

These are single heals with `--busy 0.8`, each with over 3,000 queries. Each cell has the p99 in ms, the calm's, and their ratio.

| Queries go to | Spare processor | Cores busy | Heal, s | Writes | Queries |
|---|---|---|---|---|---|
| Release 0.6.0 | It has none | 70% | 1.04 | 101, 29, 3.5 | 1,038, 31, 33 |
| One source, before a flush could be interrupted | No | 84% | 3.40 | 71, 40, 1.8 | 258, 48, 5.4 |
| The same, with 16 GiB for each node | No | 82% | 3.38 | 54, 43, 1.3 | 134, 41, 3.2 |
| One source | No | 81% | 2.78 | 41, 42, 1.0 | 132, 66, 2.0 |
| Both, while the host was short of CPU | No | 82% | 4.08 | 117, 45, 2.6 | 244, 53, 4.6 |
| One source | Yes | 84% | 3.01 | 106, 25, 4.3 | 171, 23, 7.4 |
| **Both** | Yes | 85% | 2.19 | 53, 38, 1.4 | 98, 44, 2.2 |
| **Both** | Yes | 78% | 2.51 | 54, 20, 2.7 | 86, 23, 3.8 |

The last three ran in turn on one machine, and differ only in this change. They suggest that it nearly halves the p99s. But the calm's own p99 varies threefold at this load, so that is weak evidence.
Having the heal give way for longer was not tried, since it is already twice as slow as the release's on busy cores.

With idle cores, three pools of five kills had this change and the interrupted flush together. Their write p99s were 5.7, 6.3 and 6.9 ms from calms of 5.2, 4.4 and 4.7, and their query p99s 6.5, 7.1 and 7.1 from 5.7, 5.0 and 4.6.
The heals took 0.16 to 1.55 s, with a median of 0.49. The third pool also had its sources write pieces of 256 KiB, which gained nothing.

## `parts` is bound by the disk's queue

**Nothing was kept.** The guess was that the receiver lacked CPU, and it was wrong. One cluster healed 28 times at size 0.34, with seven settings of the receiver in turn. A plain copy took 0.40 s, and the calm write p99 was 5.1 ms.

| The receiver has | Heals, s | Write p99, ms |
|---|---|---|
| No spare processor | 0.84, 0.85, 1.03, 1.00 | 7, 12, 10, 10 |
| **One, as built** | 0.86, 0.88, 0.89, 0.93 | 12, 13, 11, 12 |
| Four | 0.84, 0.80, 0.92, 0.90 | 12, 14, 12, 12 |
| One, and a rest of 3 ms after each commit of third copies | 0.86, 1.28, 0.86, 0.91 | 11, 44, 9, 10 |
| Four, and that rest | 0.86, 0.83, 0.86, 0.91 | 12, 13, 12, 13 |
| And room at the disk for syncs beside its three pieces | 0.86, 0.88, 0.90, 0.95 | 13, 16, 14, 13 |
| And batches of 128 parts, not 64 | 0.74, 0.86, 0.81, 0.82 | 16, 16, 15, 11 |

A small program then wrote as fast in pieces of 512 KiB as of 1 MiB, with half the delay to commits. Allocating its files beforehand gained nothing.
The node did not bear that out. Another cluster, on another machine, healed 24 times. Its plain copy took 0.42 s, and its calm write p99 was 3.7 ms.

| Piece | Parts in a batch | Heals, s | Write p99, ms |
|---|---|---|---|
| **1 MiB, as built** | **64** | 0.68, 0.69, 0.72, 0.78 | 6.5, 9.7, 9.9, 9.3 |
| 1 MiB | 128 | 0.58, 0.64, 0.75, 0.76 | 8.5, 10.0, 10.3, 11.6 |
| 512 KiB | 64 | 0.73, 0.77, 0.88, 0.87 | 8.1, 8.5, 8.8, 7.9 |
| 512 KiB | 128 | 0.72, 0.88, 0.84, 0.87 | 7.1, 7.6, 9.1, 7.9 |
| 512 KiB | 256 | 0.80, 0.84, 0.83, 0.88 | 6.4, 11.0, 8.1, 7.0 |
| 256 KiB | 128 | 0.85, 0.96, 0.90, 1.02 | 9.6, 6.3, 5.2, 5.3 |

Each setting trades the heal's time for the writes' p99. Where three nodes share one disk, none gives both 60% of a plain copy's rate and twice the calm's p99.
With the sources on tmpfs, which stands for a disk each, three heals had a write p99 of 5.1 ms from 3.3, and a query p99 of 4.4 from 4.5. They took 0.77, 0.84 and 0.87 s, or 49% of the copy's rate.

## Floods of writes

These are single runs of ac124eff on a quiet host, by `stemma bench fair CUSTOMER --calm 3s --duration 7s --node-cpus 0-3/4-7/8-11`. Each has 1,632 writes and 1,400 queries.

| Customer | Writes: p99 in ms, calm, ratio | Queries |
|---|---|---|
| `answers` | 4.1, 2.5, 1.6 | 4.1, 3.9, 1.1 |
| `quantiles` | 5.4, 2.3, 2.3 | 5.0, 3.5, 1.4 |
| `dashboards` | 6.5, 2.8, 2.3 | 6.7, 3.4, 2.0 |
| `exports` | 14, 2.4, 5.9 | 10, 3.7, 2.8 |
| `backfill` | 31, 2.7, **11** | 13, 3.9, 3.3 |
| `series` | 28, 2.5, **11** | 46, 3.7, **12** |
| `burst` | 63, 2.5, **25** | 56, 3.7, **15** |

**So the earlier misses were not the starved host's fault.** The three floods of writes are [worse than they were](giving-way.md#beside-a-bad-customer). There are two suspects, and neither was tested at this size.

- **f5481928 lets a heavy tenant keep both its turns beside a flush.** `backfill` now gets 3.0 million rows a second, where it got 2. It was not reverted, because a dense node's large tenant waited seconds without it.
  The next thing to try is the old rule for writes alone.
- **The flood's onset.** In a trace of `burst` on nodes of one core, requests took up to 0.7 s in the first second, and at most 44 ms later on. The load had one core there too, so some of that may be its own queue. In a run of 7 s, one stall of 70 ms sets the p99.
