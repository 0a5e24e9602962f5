# The clients' tail during a heal

Three small changes together took the write p99 during a heal from 31 to 19 ms, in the median of three runs. None of them shows a gain in the tail
by itself, and the goal of twice the calm's p99 is not met. They cost 560 MiB of a node's peak memory, and the calm's write p99 may have become worse.

## The problem

While a node heals, clients' p99s are [several times the calm's](pooled-heals.md#first-figures). Slowing the heal down did not help. Traces of the slowest
requests in 0.6.0 showed that most of the wait is on the nodes that supply the parts: in Go's run queue, partly while the collector marks, and for the store's lock.
A smaller part came from writes that were routed to the healing node.

## The changes

| Name | Commit | Before | After |
|---|---|---|---|
| Lock | 5fc6072e | Choosing an offer's parts and weighing a day walked every part under the lock that commits and queries need. | Both walk a snapshot of the day's list. An offer then pins its parts under the lock, and chooses again if one has gone. |
| Heap | f4b189ea | The heap grew by 50 to 100% between collections, however much memory was spare. | It grows up to fivefold, as far as half of the budget. |
| Rank | a65d9483 | A healthy node that had been outrun once ranked behind a healing one for writes, and relays ignored healing. | A healing node ranks behind a slow one, and ahead only of a silent one. |

## Method

"All" is a65d9483, and was also the driver of every run. The baseline is that commit with the three changes reversed, so it is not a release.
Each other build is the baseline with one change.

```sh
stemma bench recover parts --pooled --node-cores 4 --size 0.34 --json --binary BUILD
```

The machine was a virtual one with 32 AMD EPYC cores that ran nothing else, and the three nodes shared one disk. There were three rounds of the five builds,
each round starting with another build. A run took 57 to 64 s and pooled three heals of about 8,400 parts, with at least 7,300 writes and 3,600 queries in them.
No request failed and no answer was wrong. The load sent its requests at most 2 ms late at the calm's p99.

Peak memory is the highest `VmHWM` of any node, read twice a second through the whole run, so it includes loading the history and the final proof.
A difference counts only if the two medians are further apart than the baseline's range is wide. Three runs give only a rough range.

## Every run

The p99s are in ms. The heal's time is the median of a run's three, and rows per CPU-second are those of the calm.

| Build | Round | Heal, s | Share of a plain copy | Write p99: heal | Calm | Query p99: heal | Calm | Rows per CPU-second | Peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| Baseline | 1 | 1.27 | 30% | 32.0 | 5.22 | 17.6 | 5.23 | 11,651 | 1,570 |
| | 2 | 1.41 | 36% | 31.0 | 6.38 | 20.3 | 4.74 | 12,716 | 1,514 |
| | 3 | 1.45 | 34% | 22.7 | 4.62 | 14.0 | 4.40 | 12,628 | 1,626 |
| Lock | 1 | 1.34 | 28% | 34.6 | 5.34 | 15.2 | 4.92 | 13,196 | 1,606 |
| | 2 | 1.26 | 40% | 14.8 | 5.06 | 9.98 | 4.58 | 12,607 | 1,567 |
| | 3 | 1.26 | 42% | 25.7 | 5.09 | 15.5 | 4.76 | 13,223 | 1,560 |
| Heap | 1 | 1.33 | 36% | 20.1 | 4.37 | 13.7 | 4.22 | 12,930 | 2,133 |
| | 2 | 1.29 | 40% | 30.5 | 5.44 | 17.5 | 5.81 | 13,781 | 2,126 |
| | 3 | 1.35 | 38% | 28.9 | 5.14 | 16.6 | 4.92 | 14,552 | 2,129 |
| Rank | 1 | 1.43 | 33% | 44.9 | 4.77 | 26.2 | 4.39 | 14,287 | 1,506 |
| | 2 | 1.31 | 33% | 35.8 | 6.11 | 18.1 | 5.22 | 13,238 | 1,552 |
| | 3 | 1.25 | 40% | 30.5 | 4.79 | 17.2 | 4.29 | 13,338 | 1,517 |
| All | 1 | 1.38 | 28% | 18.9 | 8.51 | 12.2 | 5.08 | 13,716 | 2,146 |
| | 2 | 1.20 | 41% | 32.4 | 7.93 | 19.5 | 4.64 | 13,502 | 2,115 |
| | 3 | 1.28 | 39% | 15.4 | 4.58 | 9.37 | 4.51 | 14,075 | 2,132 |

One earlier run of the baseline, at size 0.4, served to choose the size and is not counted. It healed in 1.32 s, with p99s of 29.8 ms for writes (5.05 in the calm) and
17.5 ms for queries (4.25), at 14,483 rows per CPU-second and 1,459 MiB.

## What they gain

These are medians. Bold ones differ from the baseline's by more than its range.

| Build | Heal, s | Write p99: heal | Calm | Query p99: heal | Calm | Rows per CPU-second | Peak MiB |
|---|---|---|---|---|---|---|---|
| Baseline | 1.41 | 31.0 | 5.22 | 17.6 | 4.74 | 12,628 | 1,570 |
| Width of its range | 0.18 | 9.3 | 1.76 | 6.3 | 0.83 | 1,065 | 112 |
| Lock | 1.26 | 25.7 | 5.09 | 15.2 | 4.76 | 13,196 | 1,567 |
| Heap | 1.33 | 28.9 | 5.14 | 16.6 | 4.92 | **13,781** | **2,129** |
| Rank | 1.31 | 35.8 | 4.79 | 18.1 | 4.39 | 13,338 | 1,517 |
| All | 1.28 | **18.9** | **7.93** | 12.2 | 4.64 | **13,716** | **2,132** |

- **Together they lower the write p99 in a heal by 39%.** One run of the three was no better than the baseline. The queries' median is below every run of the baseline, but by too little to count. The heal's time did not measurably change.
- **The calm's write p99 was worse together,** at about 8 ms in two runs and 4.6 ms in the third. No change did that alone, and the cause is not known. It flatters the writes' ratios to calm, which were 2.2, 4.1 and 3.4,
  against the baseline's 6.1, 4.9 and 4.9. The queries' were 2.4, 4.2 and 2.1, against 3.4, 4.3 and 3.2.
- **Lock** has no gain that counts, and no cost that was seen.
- **Heap** raises peak memory by 36%, as it is meant to. Its 9% more rows per CPU-second pass the test only narrowly. Rank, which should save no CPU, shows 6%, so that gain is likely but not established.
- **Rank** has no gain, and its write p99 leans the wrong way: two runs were above all of the baseline's, though the median differs by only half of the range.

## What is left to try

1. Repeat the baseline, all three, and all but Rank, with more runs and a longer calm. That would settle the calm's write p99, and whether Rank helps or hurts.
2. Measure the full size, `cells`, `zone-return`, a kill, busy cores, and a disk for each node. None was run here. The walks that Lock moved grow with the number of parts, and the full size has over twice as many.
3. Keep requests from queueing behind offers, supply, surveys and flushes, with threads of idle priority or a separate process. In a prototype, that was the step which halved the tail after the locks and routing,
   and more room for the heap then cut it to about a third again. It had lost the time limit on hung reads, and did not run under the simulator.
4. Let readers take no store lock at all, and pin a batch of parts once. This and the next [have since been built](moving-files.md).
5. Supply whole files by `sendfile`, without parsing their footers, which made a quarter of a source's garbage.
6. Rank peers by one score for writes, queries and repair, with a healing or cold node last.
