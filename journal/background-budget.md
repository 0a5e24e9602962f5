# One budget for background work

## Problem

Flushes, merges, replay and scrubs each had their own constants, and polled repair to know when to pause. Supplying a peer was not paced at all.
The one bound on the disk, [3 MiB in flight](heal-pipeline.md), is 3 ms on the disk where it was chosen and a second on one capped at 3 MB/s.
A cap is also no queue. Linux hands out a tenth of a second's bytes at a time, and once they are spent a commit waits for the next tenth,
however little is in flight. So the work must stay below a rate that nobody tells the node. [The manual](../docs/background.md) has the result.

## Options

| Option | Outcome |
|---|---|
| A flag for the disk's speed | Not built. The default would be wrong for most disks. |
| Only a window, shrunk when commits are slow | Not built. Under a cap, any window spends the tenth's bytes early. |
| Lifting the limit now and then to measure again | Not built. Each measurement hurts 0.2 s of requests, which is 2% of ten seconds. |
| Low priority for background threads | Not built. A preempted thread would hold one of Go's processors, and stall the collector. |
| Measure when full, run at two thirds, and creep up | Won. Passing a cap by 3% stalls commits for 3 ms and not for 100. |

Work is labelled in its context, so the bucket and the part's reader pace it without knowing whose it is.

## On model disks

`go test -v ./internal/sys/pace`, in virtual time: a hundred commits a second beside a heal, for a minute after its first second.

| Disk | The heal's share | Commit p99, ms | Calm, ms |
|---|---|---|---|
| Capped at 150, 20 and 3 MiB/s | 79, 77 and 75% | 1.1, 1.0 and 1.0 | 1.0 |
| A queue of 150 MiB/s | 75% | 8.3 | 1.0 |
| A queue of 50 MiB/s, 10 ms away | 76% | 34 | 10 |

A true queue misses 1.5 times the calm: a commit waits for the piece ahead, and each climb builds a queue for about 0.2 s.

## On real processes

Three alternating runs on an idle machine of 32 cores, 453c1e4 against 7e9cc28. Repair became a stream between the two, so not all of the
difference is the budget's. The second pair of runs lost much time to the machine's host.

| | Before | After |
|---|---|---|
| `recover zone-return --size 0.05`: share of the busiest disk's rate | 87, 86, 86% | 85, 64, 88% |
| Query p99, ms (calm: 4 to 6) | 114, 77, 120 | 7, 10, 12 |
| Small tenants' write p99, ms (calm: 2 to 5) | 185, 25, 25 | 18, 13, 146 |
| The largest tenant's, ms (calm: 3 to 7) | 430, 186, 25 | 82, 84, 221 |
| The reference heal, s | 0.31, 0.65, 0.33 | 0.54, 0.89, 0.57 |
| Its write p99, ms | 18, 25, 10 | 29, 66, 21 |

Queries gain tenfold. Writes gain nothing that these runs can show. The likely reason is that the heal lasts 2.4 s and a node that has just
started must fill its disk once to learn it; no longer heal was timed.

**The reference heal is 1.7 times slower**, where a tenth was allowed. In one trace no limit was in force. The sources were in a merge that had grown
wide and now only hesitated for the repair, where it used to stop, and the flush of 3.5 M rows took 363 ms. a58b4da pauses such work properly.
One run after it, on a busy machine, took 0.62 s.

## What failed

| First try | Showed | Now |
|---|---|---|
| Late pieces and a late commit mean a full disk | On a shared machine everything is late at any rate. Each cut looked like a full disk again: 229 MB/s fell to 1 in 2.5 s, and a heal had not ended after 90 s. The models had hiccups, but no steady noise. | The limit falls only if the disk does not keep up with it. A model with noise went from 5% of its unpaced speed to 73%. |
| Three pieces in flight under a limit too | Smaller limits made smaller pieces, which noise then slowed below the limit | A quarter second of the limit may be in flight |
| Climbing straight after a measurement | The queue had not drained, so no lateness stood out, and the limit reached 1.7 times the cap: a p99 of 245 ms | It waits for a calm, or 1.5 s |
| Plain reads of small pieces | The kernel read up to 8 MiB ahead, so the lane saw long stalls for few bytes. `slow-source` took 4.9 times the faster source alone. | The range is asked for first: 1.5 times, in one run on a busy machine. The two rows above also came between those runs. |
| A repair's flush as routine work | It had one processor. This was found by reading, and not timed. | It has the repair's class |

## Starvation

On a machine with a load average above 200, a refill of 480 MB took 185 s, and a node's write limit stayed at 2.5 MB/s for minutes after the machine had calmed.
There were three causes. Each was reproduced in a model first (`starved_test.go`), so each figure is that change alone.

| Cause | Model | Before | After | Change |
|---|---|---|---|---|
| A piece's time included waiting for a processor, and a late timer let only 4 ms of the limit through | Every wake-up is up to 40 ms late | 1% of the unpaced speed | 88% | A task naps and measures the lag. Pieces are excused it, and the gate makes it up |
| Any hiccup near the supposed capacity put the limit back, so a wrong capacity was never passed | A stall of 3 s, then 30 ms every 2 s | 9 of 150 MiB/s | 116 | A hiccup well below the capacity shows noise, and for 10 s only a full disk counts |
| Work that waits for each sync is slow on a late disk at any limit, and each cut looked like a full disk | One writer, and up to 100 ms of noise | 24% | 91% | After two cuts without a calm, pieces must pile up |

| What failed | Showed |
|---|---|
| A floor of some share of the best speed ever seen | Rejected on paper: a disk that is capped later, as a volume is when its burst credit ends, would never be paced |
| Taking any late request below the capacity for noise | The queue that drains after each fall counted, so the limit stopped falling back: p99 of 18 to 312 ms on capped disks. It must follow a calm |
| Four fifths of the disk for writes too | 88% of the disk, but p99 of 240 ms at 3 MiB/s; three quarters gave 9.5 ms. Reads keep it |
| Measuring the lag only for 0.1 s after a piece | With a lag of 200 ms the next piece came later than that: 23%, where it is now 99% |

## A healing node is spared

`zone-return` wants 70% of the disk and calm requests. Two thirds of the disk, less a fifth for merges, cannot give that: it measured 49%.
But a write needs its coordinator's disk and only one of the other two. So a healing node says so in its messages, its peers coordinate, and it
starts at nine tenths. Repair's weight went from 16 to 48. In the model that gives a heal 83 to 89% beside a merge, while its own commits have a p99 of 15 to 285 ms.

Reading closed days away from such a node was built and taken out. Its sources are the ones whose reads are capped, and its own are idle.
Saying so from the start of the process was taken out too, so that a plain restart does not change who coordinates.

With both, `zone-return` on 24 nodes went from 49 to 85%.

The log's own zeros were another stall: a MiB of them is a tenth of a second of a disk capped at 10 MB/s, and the largest tenant's calm p99 was 85 ms. They now shrink when they are slow.

## S3

A rate with three small pieces in flight would be hopeless across 30 ms, so S3 has a window. In a model of a link of 120 MiB/s, a heal gets 113 and a query's read takes
38 ms, against 30. The first version compared for ever with the calm before the work, so S3 becoming slower by itself held the window at its narrowest.
Taking the first late verdict at that width as the new calm failed too, at 48 ms: the wider window's requests were still draining.
