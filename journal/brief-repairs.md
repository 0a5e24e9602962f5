# What surrounds a brief repair

## The problem

[Moving files](moving-files.md) made copying cheap, yet `cells` still took 0.5 to 0.7 s for 18 MB, and clients' p99 was 7 to 12 times the calm's.
The goals were half of release 0.6.0's time in `cells`, 60% of a plain copy's rate in `parts`, and twice the calm's p99 in those and in `zone-return`.

Most of the time was not spent on the repair. It went on watching the repair, on finding the same differences twice, and on one timer.

## Beside the release

**`cells` now takes about half of 0.6.0's time. `parts` reaches half of a plain copy's rate, which misses the 60%.** In each, one run of three had a p99 above twice the calm's.

```sh
stemma bench recover cells --size 0.4 --requests 1 --pooled --node-cores 4 --calm 2s --check-rows 500000 --binary BUILD
stemma bench recover parts --size 0.34 --requests 1300 --pooled --node-cores 4 --calm 2s --check-rows 500000 --binary BUILD
```

The builds took turns on a quiet 32-core virtual machine with one disk. There was time for only one run of 0.6.0 in `parts`. No request failed, and every run passed its proof by wiping.
Latencies are the p99 in ms, and then the calm's. Those of the later build rest on only 336 to 798 requests in `cells`, and 1,420 to 3,125 in `parts`.

| Case | Build | Heals, s | Share of a plain copy's rate | Writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|---|---|
| `cells` | 0.6.0 | 0.64 | | 44, 4.1 | 29, 3.6 | 15,002 |
| | | 0.72 | | 41, 5.2 | 39, 4.5 | 13,391 |
| | | 0.75 | | 35, 4.7 | 27, 4.1 | 13,858 |
| | 52396b2d | 0.34 | | 4.7, 3.8 | 4.0, 3.5 | 14,667 |
| | | 0.40 | | 4.6, 3.7 | 4.6, 3.3 | 14,989 |
| | | 0.34 | | 9.5, 4.5 | 9.1, 3.8 | 14,945 |
| `parts` | 0.6.0 | 1.27, 1.21 | 28% | 27, 4.5 | 19, 4.0 | 13,590 |
| | 52396b2d | 0.70, 0.72 | 48% | 8.9, 6.2 | 4.7, 7.4 | 14,736 |
| | | 0.74, 0.71 | 55% | 7.7, 8.3 | 4.3, 4.2 | 14,732 |
| | | 0.80, 0.76 | 50% | 10.3, 4.3 | 4.7, 5.0 | 14,629 |

Two calms in `parts` were slow, for a reason that was not found, and flatter their ratios. Against a calm of 4.3 ms, the writes' p99 is 1.8 to 2.4 times as long.
Each figure for `cells` is of a run's first heal, and [later heals are slower](#what-failed-or-was-left).

## The roofline

These are the phases of a run's first heal, in ms, with four cores for each node on an idle 32-core machine. They come from timers around some fifty functions.

| Phase | `cells` at b9efd837 | `parts` at 747762d6 |
|---|---|---|
| The process starts, reads its disk or its mirror, and registers | 123 | 82 |
| The keepers compare, and the wants are listed | 36 | 41 |
| Offers, copying and commits | 132 | 539 |
| The status that shows three copies | 23 | 31 |
| A plain copy of the same bytes, with no load beside it | 29 | 358 |

`cells` is bound by CPU for each cell, and the start alone is nearly the fifth of 0.6.0's time that was hoped for.
In `parts`, 60% allows 597 ms at this size, a third of the full one. The fixed 154 ms leave 443 for copying, which would be 81% of the plain copy's rate on a disk that also takes three nodes' logs.
The copying itself runs at 66%. The receiver needs about 1.5 CPU-seconds for it, so its four cores are about three quarters busy.

## What each change gained

The figures are CPU-milliseconds for one heal of `cells`, on the receiver and then on both sources together. They are `perf` samples in the functions that each change touches.
All processes shared four cores of a busy machine, with 300 writes and 150 queries a second.

| Change | Before | After |
|---|---|---|
| The roll call of a status shows a repair, and nobody counts until that has ended or a second has passed | 109; 134 | 21; 62 |
| A piece whose three holders all have what was expected is not counted day by day | 24; 54 | 14; 39 |
| A part with no rows outside the wanted times is not sifted | 0; 153 | 0; 0 |
| Surveys leave closed days to the keepers until a start's first repair has ended | 52; 58 | 7; 9 |
| Missed late rows are fetched in the keepers' first round | 40; 29 | 16; 13 |
| An offer of small parts starts no task for each | 0; 21 | 0; 3 |
| A start joins each stream's consecutive writes before it adds up their time bounds | 14; 0 | 8; 0 |
| No collection runs before the flags are read | 4; 0 | 0; 0 |
| Everything, with the requests, and with 63 saved by [giving way](giving-way.md) in the label index | 1,095; 1,293 | 550; 520 |

On those four cores the heal went from 0.82 and 0.68 s to 0.39 and 0.36 s. Judging shelves side by side took that step from 22 ms to between 7 and 11.
Decoding the mirror side by side, and scanning the log while the index is applied, were not measured by themselves.

**The first change also changes the measurement,** since the benchmark times a heal by polling status. Its gain is real only for those who watch a heal, as `stemma status --wait` and the status page do.
It costs them up to a second for one answer while a repair is young, and 150 ms later on.

**The timer mattered more than its CPU shows.** A keeper believed that late rows in a log were short of a copy only after a second round of questions, and the first round earns a rest of 20 ms for each shelf.
So most heals of 24 shelves ended no sooner than 480 ms after the node began to serve. A member with only two other holders now believes it at once of all rows that are not in flight.

**Sifting was wasted in all twenty calls that were looked at.** A backlog and the live rows lie hours apart, so their part looked sparse. The source decoded and encoded it, and sent exactly as many bytes.

Loops over shelves and shards in surveys and status now give way at each step. They had run for up to 30 ms. That was not measured apart from the other changes.

## More at the disk does not help `parts`

One cluster healed 15 times at 747762d6, with five settings in turn, on one shared disk. The calm p99s were 4.0 and 4.3 ms, and a plain copy took 0.36 s. Each p99 here rests on one heal.

| Setting | Heals, s | Write p99, ms | Query p99, ms |
|---|---|---|---|
| **As built:** four batches, four more committing, and 3 MiB at the disk | 0.71, 0.79, 0.91 | 8, 11, 10 | 4, 6, 5 |
| Eight committing | 0.76, 0.71, 0.92 | 11, 11, 11 | 5, 5, 7 |
| Eight and eight | 0.85, 0.77, 0.75 | 28, 16, 10 | 7, 12, 6 |
| Six and six, of twice the size | 0.70, 0.75, 0.88 | 12, 12, 11 | 7, 6, 6 |
| Eight and eight, of twice the size, with 8 MiB at the disk | 0.65, 0.75, 0.74 | 25, 19, 20 | 6, 6, 6 |

The widest is a tenth quicker, doubles the writes' p99, and still reaches only 56% at best, so it was not kept. At b9efd837, with 1 MiB at the disk, heals took 1.00, 0.96 and 1.33 s
against 0.86, 1.04 and 0.96, and the writes' p99 was 8, 7 and 11 ms against 7, 28 and 15. Where nodes share a disk, the two goals pull against each other.

## `zone-return`

One run of 747762d6 at size 0.1, with two cores for each node, took 5.2 s, which is 61% of the busiest disk's cap. The p99 of queries was 6.6 ms, from a calm of 5.9.
**That of writes was 77 ms, from a calm of 78,** so its ratio says nothing. An [earlier run](pooled-heals.md) of 0.6.0 took 3.6 s, with 28 and 29 ms from calms of 4.8 and 4.7.
A trace put the slow calm in the relays' tick of 80 ms: that build relayed a tenant from six shards on, and 0.6.0 only from 24. 9ebf8ca0 went back to 24, and the run has not been repeated since.

On four shared cores, four heals of eight took 15 to 32 s. In the one that was diagnosed, the wants had ended after 9 s. Status then said that keepers lacked rows of past days.
Late rows that arrive after the zone's keepers have caught up, and before its node follows the shard, were in two zones until the members next looked at their stores. Members now tell the keepers when a node begins to follow. In the simulator that took three copies from 17, 4 and 37 s to 3, 4 and 5.

**That did not cure the benchmark.** Two later heals on a very busy machine took 16 and 45 s, with the same reasons in their status. The cause was that
[followers were sent no late rows](a-lost-zones-slowest.md#three-copies-after-the-return).

The returned nodes' own commits take 100 to 400 ms all through the heal. Clients do not wait for those unless another node fails.
A source learns its disk's cap only after two periods of stalls in a row, so short bursts of reads can stall a query's cold read for 100 ms. That happened to one query in the run above.

## Why `fetch` keeps three bounds of its own

The node's [budget](background-budget.md) decides how much of this node's disk and processors background work may have, by what this node's requests feel. Every byte that `fetch` reads or writes passes it.
The other three answer questions that it cannot, and none of them looks at requests.

| Bound | Question | If it were a gate of the budget |
|---|---|---|
| The throttle | How fast does the operator let the fleet move rows that are safe? | A gate stops a step that has begun. The batch would hold its source's place and its buffers, and outlast its calls' time limits. |
| A source's window | How large may a call be, on this link to this disk? | The budget has no state for each peer, and one slow source would slow the calls to all. |
| The flight | How much work should be taken on, so that a slow disk commits often and control can deal the rest again? | The budget sees bytes only after they have been fetched. |

## What failed, or was left

- **Huge pages for the heap.** Page faults are a fifth of the receiver's CPU, since a start puts collections off. On this virtual machine, touching 128 MiB took 72 to 86 ms in small pages and 361 to 379 in huge ones.
- **Fewer wake-ups of the dispatcher, and a presized footer,** gained nothing that a profile of `parts` could show, and were taken out.
- **Asking only one holder for offers** would save at most a tenth of the CPU, by the profile. It was not built, because a slow source's jobs could then not be taken over.
- **Leaving known time bounds out of a fetched part's edit** would save about 5% of the receiver's CPU in `parts`. It was not built: a race with a release could leave bounds that are too narrow.
- **Each heal of `cells` makes the next start slower,** by 30 to 60 ms, since it adds 2,160 cells' worth of time bounds and edits to the index and the mirror. Three in a row took 0.31, 0.52 and 0.63 s at b9efd837,
  the last two with wider settings and on a host that was short of CPU. Decoding a day's bounds only when they are needed is the next thing to try.
