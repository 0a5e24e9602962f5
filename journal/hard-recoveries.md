# Benchmarks that look like the user

The reference heal takes 0.37 s, with one tenant, one day and a cached disk. Runs by hand on a10462f showed heals many times further from
their limits once history was stored, but no command repeated them. [`stemma bench recover`](../docs/benchmarks.md#hard-recoveries) does.

## The baseline

`stemma bench recover CASE --size 0.05 --binary A10462F`, on 32 shared cores with a load average of 35 to 125. Each ran once, or twice where two
figures stand, the first before small changes to the load. Every answer was right, and each heal passed the proof. The ratios of p99s rest on
a few hundred requests and on what else the machine did: they show only that there is a problem.

| Case | Stored on a node | Result | Roofline | Worst p99 ÷ calm while healing: writes, queries |
|---|---|---|---|---|
| `cells` | 1,530 parts | 6.4 and 5.1 s, for 3.4 MB | 0.02 and 0.01 s | 3.1, 1.3 |
| `parts` | 1,890 parts, 119 MB | 8.5 and 6.6 s: 1% of a plain copy's rate | 0.10 and 0.07 s | 2.9, 1.6 |
| `slow-source` | 14 MB | 32 s: 9.3 times the faster alone | 3.4 s | 1.0, 191 |
| `s3` | 540 parts | 19 s: 4.1 and 4.8 times that without delay | | not usable, 8.0 |
| `compacted` | 26 MB | All 26 MB fetched: 132 and 95 times the missing | | 1.5, 1.9 |
| `past-barrier` | 26 MB | 14 MB fetched, 16 times the missing; 19 MB read | | 1.8, 1.3 |
| `rot` | 34 parts, 26 MB | All of it written, in both runs | 0.087 with a block of each | 0.5 and 14, 0.9 and 1.9 |
| `frozen-zone` | 12 nodes, for 3 s | 27 and 18 extra CPU-seconds: 5.9 and 3.8 times one day's | | 18, 12 |
| `zone-return` | 12 nodes at 10 MB/s | 2.6 and 2.8 s: 90 and 77% of the busiest disk's rate | 2.3 and 2.2 s | 24, 18 |
| `lost-disk` | 12 nodes at 1 MB/s, 7 MB | 32 s: 0.25 and 0.22 of one disk's speed | 2 | 9.7, 1.0 |

| `old-queries`, median ms | 89 days | 7 days | One hour |
|---|---|---|---|
| Small tenant | 7.1 | 2.1 | 1.5 |
| Middling | 10.9 | 2.5 | 1.5 |
| Largest | 21.9 | 3.5 | 2.0 |

One `lost-disk` ran at full size, 60 nodes of 35 MB: 171 s, or 0.20 of one disk's speed against a roofline of 12.7. It is not a clean
baseline. Balancing was under way, and a time limit on the command ended it during the proof. No other case has run at full size.

## Capping a disk

| Option | |
|---|---|
| A rate limit in `sys/disk` | Not built. It needs no root and would count cached reads, but a10462f lacks it, so there would be nothing to compare with. It would also ignore what small files cost. |
| A `blkio` cgroup for each node | Chosen. With a cap of 5 MB/s, `dd` wrote with `fdatasync` and read directly at 5.0 MB/s. It holds for any build. |

The kernel counts whole blocks and the file system's own. Ninety days of 7 MB are parts of 9 kB, and refilling them wrote 4.6 times their size, which
alone explains 0.22. So at these sizes `lost-disk` measures the cost of a file as much as the sharing of the work, and it prints that factor beside the speed.

## Three workloads, not one

A workload has one interval. At 30 minutes a step, live load would run a day into the future within minutes; at 15 seconds, 90 days are too many rows.
So the past days, today and the live rows are three workloads that follow each other in time, each with its own ledger. Today has as many steps as
any other day, closer together, so that the open day's share does not depend on the hour of the run. Each past day holds back its last step: those are the
late rows, and they are checked like any others.

## What went wrong

| First try | Showed | Now |
|---|---|---|
| Bytes written, from `/proc/PID/io` | 15 MB/s under a cap of 1 MB/s. It seems to count a whole large page for each commit to the log. | The cgroup's count for caps, and new part files for `rot` |
| `past-barrier` with only `--keep-log=1s` | 1.9 times the missing, which a10462f would have passed. A segment lasts two flush intervals, so the log still supplied the rows. | The flush interval is short too: 16 times |
| Live load that began with the calm | 33 nodes fetched 243 MB to replace 35 MB, so shards were moving for balance | The load comes first, and the run waits for seats to rest. This has not been tried at full size. |
| `slow-source` with 90 days and a fixed cap | 23 times, against a roofline of 0.7 s that parts of 9 kB could never reach | Ten days, and a cap that shrinks with the size |
