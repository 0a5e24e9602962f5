# Repair as a stream

## Problem

Repair worked in rounds: ask about 64 cells, plan, copy, wait for the last job. Each slice had its own call, a sync of its file and of the directory,
an index edit, and a replay of its chain. Both sources read every footer to make their offers, and each was given half whatever its speed.
[The hard recoveries](hard-recoveries.md) showed the cost: many small parts healed at 1 to 4% of a plain copy's rate, and one slow source set the pace.

## Design

| Change | Why |
|---|---|
| Each want has its own cycle. Listing, asking and copying are separate tasks | Nothing stops to plan. The list is made again each second, or sooner by 25 µs a want, since 22,000 wants are dear to list |
| 64 slices share their calls, one directory sync and one edit | A small part cost three syncs, and now one |
| A small part is offered from the index and read whole | One read on one source, where there were three on two. A slow disk answers an offer at once |
| An idle source takes over unstarted jobs, and overtakes a stalled batch | The split follows the speeds without knowing them |

These landed together, so the figures below do not say what each gains alone.

Two sources cut their parts differently, so only key ranges can be divided without fetching rows twice. Dealing single slices from both ends was
rejected on paper: a stripe across 40 layers is 40 small parts, and a slice of one layer costs two at the other source. Taking over therefore halves by key,
and is refused if it costs an eighth more, or three times as much from a source that is far slower.

A source is judged by the time spent waiting for it, against another's whole time for a batch. Otherwise the receiver's own slow disk makes each source look slow in turn.

## Figures

`stemma bench recover CASE --size S --skip-proof`, one run each unless there are more. The new build also has the [budget](background-budget.md).

| Case | Machine | a10462f | Now | Limit |
|---|---|---|---|---|
| `cells`, 0.3: 2,160 cells | 32 cores, idle | 4.2 s | 0.95*, 1.09 s | 0.02 s for a plain copy |
| | 8 cores, with the load | 3.9 s | 2.6*, 3.2*, 1.9 s | |
| `parts`, 0.2: 4,950 parts, 475 MB | 32 cores, idle | | 1.47*, 1.50 s: 13% of a plain copy's rate | See below |
| | 8 cores, with the load | 4.2 s | 3.0*, 3.3 s | |
| `slow-source`, 0.2, ÷ the faster alone | 8 cores, no queries | | 1.00* | 1 |
| | 8 cores, with queries | 9.3, at size 0.05 on 32 busy cores | 4.1* to 4.3*, 2.6 | |
| `s3`, 0.3: with delay ÷ without | 32 cores, busy | 4.1 and 4.8, at size 0.05 | 3.4 s ÷ 3.3 s | 1 |
| The reference heal | 8 of 32 idle cores | 0.34, 0.35, 0.36 s | 0.37*, 0.91*, 0.56* s | |
| | The same, with a plain copy two to four times slower | | 0.39, 0.74, 0.61 s | |

Figures marked * are from before a fix to the budget, which could hold a disk far below its speed after one stall. With queries, the faster source of `slow-source` gives
under half of its 4 MB/s. In the two slow reference heals marked *, batches waited for the receiver's writes, or the source's flush took twice as long. In the quick one the copy
took 285 ms, against 273 to 281. The stream was not timed without the budget.

Writes feel the quicker heal more: their worst p99 in `cells` was 10 times the calm, and 2.5 times on a10462f. The three nodes share one disk, and a batch syncs 64 files at once.

## The roofline of small parts

A plain copy writes four files. A test program that only creates, writes, syncs and renames files, 64 at a time in four tasks, reached 1,500 to 4,400 a second on this
ext4 disk, on a busy machine. The heal of `parts` ran at 3,900 a second on the idle one. At 130 kB a part, 40% of a plain copy needs 7,400. So what is left is the cost of a file, and
only fewer files would remove it. [Packs](packs.md) came later, and did.

| 9 kB files, two runs | Disk writes a file | Bytes a file |
|---|---|---|
| Sync and rename each, 64 at once: as built | 3.6, 3.9 | 18,600, 19,800 |
| Sync all, then rename all | 3.3, 3.0 | 17,700, 16,400 |
| Write all back, then sync all, then rename all | 2.8, 2.5 | 15,300, 14,400 |

The last would save a fifth, and was not built. Just after a wipe, creating a file took 0.5 ms of CPU, under the directory's lock. That looks like ext4 without a journal skipping recently freed inodes.

## What went wrong

- **Cancelling the calls of a want that was no longer listed.** A story in which every holder loses its part while the blocks are on their way caught it: those were the last copy.
- **Counting listed wants as arriving** kept a hole from being reported. Only a release needs them.
- **Sending a small part's whole file** sent its footer too, a third more bytes for tiny parts. The source now sends the blocks and their list.
- **Ending a batch after five seconds** dropped three calls in four, all nearly served, because a source serves its calls side by side. The simulator has no slow reads that share a disk, and did not show it.
- **A check that was cheap on a disk.** Each new object first reads the bucket's label, so on S3 a batch of 64 took 2.4 s of round trips in a row. Once for a batch took the delayed refill from 15.5 s to 3.4.

## After packs

[Earlier runs](earlier-runs.md#later-hard-recoveries) has the figures that resulted. These were found by profile or in the log of batches.

| Found | Change | Alone |
|---|---|---|
| A batch of 64 small parts spent about half its time in syncs and in checkpoints of an index that had only grown | A batch that commits frees its source, and such edits put a checkpoint off | Not timed |
| In one second of a trace, a source's offers waited 2.2 s for the store's lock, and with more batches its reads 5.6 s. Commits queued behind them | Offers take the lock one at a time, and a call reads two parts at once from a disk, not 16 | Not timed |
| `slow-source`: one late row that the fast source had only in its log kept 28 cells with the slow one, until a call timed out | A batch is overtaken if most of it can be had elsewhere, from parts and log together | 1.47 to 1.15 times the faster alone, one run each on a busy machine |
| Old queries chose the slow source again and again, and waited 2 s for the hedge each time | A node that is overtaken is read last for 10 s | 13 of 16 seconds had such a query, and now 6 of 16, on an idle machine. The p99 can still be 2 s |
| `compacted` at size 0.6: a fifth of a part of noisy rows was fetched as the whole part, 2.8 times what was missing | A part is priced by its bytes too | 2.8 to 0.88, one run each |

`past-barrier` stays near 1.8 because time bounds have a grain of 15 minutes. The missed rows span about 35 at noon, and less earlier in the day, when the ratio is worse.
Each cell's offer also carries its day's time bounds, a tenth of the receiver's CPU in `cells`. Leaving them out was not tried: the index's edit must carry them, in case the log is lost.

## Covers

`lineage.Cover` subtracted each part's ids from a set with as many runs as all of them, on each stretch of keys: cubic for parts that overlap and differ in their keys.
Parts now compete as sparse sets of bits, which is quadratic. `BenchmarkCoverOfOverlappingParts` took 1.4 s for 200 parts and takes 26 ms; 2,000 take 1.1 s.
`BenchmarkCoverWideGroup` went from 0.35 and 0.44 ms to 0.70 and 1.6 ms, on a busy machine on which unchanged benchmarks were 1.3 to 1.5 times slower.
