# Healing a dense node

## The problem

Once [a series took little memory](series-pages.md), nodes of 7.5 million stopped flushing all the time, and their heals got worse. A node that had missed 300 M rows needed 13.8 s, where
release 0.6.0 had needed about 3. Clients' p99s meanwhile were 76 and 266 ms, from 4.4 and 5.6, and nobody had looked where those requests waited.

## The roofline

| | |
|---|---|
| The missed rows as parts | 616 MB, or under a second of copying |
| Making those parts from heads, at 2.3 µs a series | 17 CPU-seconds |
| What requests, and the new heads, leave of the two sources' eight cores | About 3.5 cores |
| So a heal that waits for a flush | About 5 s |

Release 0.6.0 did not do less work. It did it all the time, for a calm write p99 of 49 ms or more.

The returned node has work of its own: it meets every series for the first time. Interning, a column, a place in the head's order, the label index, and a definition for the log and each peer came to about
20 CPU-seconds in its first 14. None of that is needed for the third copy, so the aim there is only that clients do not wait for it.

## Options

| Option | Verdict |
|---|---|
| Flush, paced, while the peer is away | Not built. A flush costs by the series and hardly by the row, and every series is back in the head one scrape later. It would gain only in the benchmark, whose node returns a second after the backlog ends. |
| Send the missed writes from the log | Not built. At an estimated 100 ns a row it is 30 CPU-seconds, much of that on the node that has the fewest to spare, which must then still flush. |
| Copy the log's segment as it is, and replay it later | Not built. The 1.4 GB would make a third copy in about two seconds, but it needs a log with foreign segments, and the node would be cold for far longer. |
| [Both sources flush pieces](flush-in-pieces.md) | Built. Together with the next row and a cheaper label index, a quarter-size model went from 5.4 s to between 3.5 and 4.9. |
| A cheaper flush | Built, for a small gain. |

`BenchmarkDenseFlush` writes 1.8 million series of 44 rows. With one tenant, on one core of a busy machine:

| | µs a series |
|---|---|
| At first | 4.0, 3.5 |
| No allocation for each series, missed scrapes as patches with no search for a frame, and a loop of its own for steady samples | 3.3, 3.2 |
| That, with the heap in huge pages | 3.2, 3.4. Not kept. |
| Spelling out 32 series at once, straight after their prefetch | 3.3. Not kept. |

With 20 tenants it takes 2.1 µs. The profile is flat: at full size, reading the head takes 0.6 µs, the pages 0.5, the table of labels 0.45 and its compression 0.25.
Encoding in order of arrival, with numbers for labels, and sorting afterwards was estimated to save a third, and was not built.

## Where clients waited

Go's execution tracer ran on all three nodes, and the slowest 2% of requests were followed back through the tasks and calls that they had waited for. The flush itself was seldom the cause.

| Cause | Evidence | Change |
|---|---|---|
| The label index of new heads never gave way, since 375,000 series a second always looked like a backlog | 96% of the wait was on the returned node, behind steps of 19 ms | [It knows a series by its handle](label-deltas.md), and gives way. It looks every 10 ms while heads fill, because queries check each series that waits. |
| The largest tenant was throttled as a bad customer. It was charged five times its parsing, which on a cold node is all interning, and again for each timer that fired late | 37% of the returned node's wait at full size. In a model with three tenants, p99s of 1.5 and 4.4 s | Neither is charged. With the next row and the quicker look, that model gave 36 and 46 ms. |
| A head's hash table grew under its lock | 1.3 CPU-seconds on the returned node | Tables of 64 KiB that split. |
| The collector followed a pointer for each series in each head, and two more in a flush | A source marked for 276 and 314 ms in the quarter-size model | Heads keep a pointer for each page, and flushes none: 72 and 203 ms. A large heap also puts a collection off for up to 15 s of a repair. |
| A wiped node took queries 2 s after its heal, but copied its label files only after 10 | Its clients' p99s reached 1.5 and 2 s | It copies them at once, and stays cold until then, and through its first scrape. |
| All 256 shards of the series table grew in the same moment | 3 CPU-seconds in steps of over 3 ms, and writes of 330 to 500 ms in those seconds | Each grows at sizes of its own, with plain stores. |
| The rest of the largest head was flushed three seconds after its own last piece, in the middle of the heal | The small heads' pieces took 9 s of a heal of 12.7 | It waits for the last piece of any head. |
| Beside background work, heavy tenants shared one turn, and a scan queued for it again at every block | Queries of 1 to 4 s on nodes whose writes took 11 to 38 ms | Two turns, and a cached block keeps the turn. |

**A wrong turn.** When a put-off ends, the collector's goal can fall below the heap. Forcing a collection first was worse: `runtime.GC` also sweeps, and kept a processor for 66 ms. The goal is now lowered only as far as leaves the collector its usual run.

**Small models hid most of this.** With one core a node and a quarter of the rate, the largest tenant stayed within its share. Three tenants at nearly the full rate showed the throttling at once. The last three rows showed only at full size.

## At full size

These first runs met no target, and the last build looked the slowest. [Later runs](#what-the-slow-run-was) did not repeat that.

Each build had one run on 32 cores. The driver was that of `stemma bench heal --dense --node-cores 4`, patched to do several faults on one cluster, with a calm of 9 s and a read-back of under a thousandth of the rows.
The last run ended before its read-back. A wiped node also missed 225 or 300 M rows. Traced heals pay for the tracer. No request failed in a calm or a heal. Release 0.6.0 was not run beside them.

| Build | Calm p99: writes, queries | Fault | Heal | Its p99s, ms | Useful after |
|---|---|---|---|---|---|
| 77a690c3, before this work | 4.4, 5.6 ms | Kill | 13.8 s | 76, 266 | 15.5 s |
| 248dab4d, before its last rebase | 5.2, 6.6 | Kill, traced | 9.1 | 124, 428 | 17.7 |
| | | Wipe, traced | 7.2 | 67, 592 | Not within 18 |
| ef03fc42 | 6.2, 7.1 | Kill | 12.7 | 53, 176 | 10.6 |
| | | Wipe, traced | 5.6 | 10, 20 | 13.4 |
| | | A second kill, traced | 21.9 | 135, 2,968 | 30.5 |
| c1897540, with the last three changes above | 5.0, 6.1 | Kill | 16.5 | 54, 137 | 15.5 |
| | | Wipe | 12.3 | 40, 93 | Not within 19.4 |

## What the slow run was

The run of 16.5 s had four suspects: tenants' two turns beside the flush, the spare Go processor, the `sched_yield` on a busy node, and a machine whose cores had waited 30 s for their host.

Five more kills were timed, each on a new cluster, with a profile and a log of every piece. Each row is one run, and no request failed. The first two had almost no calm before the kill, so they have none to compare with.
The others had a calm of 6 s, and their machine's memory had been touched beforehand. "Host" is how long the machine's 32 cores waited for their host in the whole run.

| Build | Variant | Host, s | Heal, s | Cores used by a source | Write and query p99, ms | Calm |
|---|---|---|---|---|---|---|
| 9ae66cde | As it was; the machine's first run | 0.5 | 8.7 | 3.4 | 14, 13 | |
| | No `sched_yield` on a busy node | 0.3 | 7.3 | 3.3 | 8.6, 8.2 | |
| 00276436 | As it was; the machine's first run | 4.3 | 11.2 | 3.4 | 20, 23 | 5.2, 6.0 |
| | **The spare processor** | 0.4 | 7.4 | 3.6 | 7.4, 7.6 | 4.2, 5.2 |
| | That, and no `sched_yield` | 0.3 | 6.3 | 3.7 | 12, 9.9 | 4.5, 5.3 |

- **The spare processor had never run in this benchmark.** `--node-cores` passed `--cores`, which switches it off, although a node with default flags has it. The benchmark now leaves the default.
- **The `sched_yield` costs about a seventh of the heal's speed, and stays.** With the spare processor, it is what keeps the write p99 within twice the calm's.
- **The machine probably explains the rest.** Nearly the same code took 8.7, 11.2 and 16.5 s where the cores waited 0.5, 4.3 and 30 s. A flush gets only what requests leave, so it loses twice from a slower core.
  That also means that the table overstates the spare processor's gain, since the run without it was disturbed.
- **The two turns were not timed apart,** and stay. Nothing was reverted.

The heal of 7.4 s went like this. The node was ready after 0.16 s and had its offers by 0.2 s. From then on both sources wrote pieces, at 1.1 million series a second between them, and the copying kept up.
One source used 26 CPU-seconds, of which 12.9 went into encoding and 1.3 into giving way. Most of the rest served clients.

So the roofline above was too low for this machine, on which a series costs 3.5 µs beside the load. That makes about 28 CPU-seconds, and requests leave the sources about 4.5 cores, which gives **about 6 s**.
The heal is within a fifth of that. Only a cheaper flush, or copying the log as it is, would make it much shorter.

## Four missed hours

**The first attempt failed.** To load 5.4 billion rows in minutes, the patched build switched fair shares off, gave the two sources all cores, and was offered 28 M rows a second in requests of 120,000.
It saved 3.6 M a second, where the ordinary backlog gets 7 to 8.6 M, and was stopped after five minutes. A small model collapsed too: full heads refused the peer's writes, and each node had 7 GB on its disk for under 675 M rows.
With 200,000 series, the same 720 steps healed in 0.47 s.

**The second reached two and a half hours, or 3.36 billion rows.** While the third node was away, a patched driver restarted the sources with 13 cores and 32 GiB each, and sent 408 steps, 68 to a request, in 269 s.
It then restarted them with four cores and 16 GiB, and sent the usual 40 steps, which stayed unflushed. The parts were probably still in the page cache, and the sources were still merging them, which four real hours would have left time for.
The build was c72a345c, with the spare processor. Its cores waited 89 s for their host over the whole run. No request failed, and 9.8 M rows were read back.

| Missed | Fetched | Heal | Write and query p99 |
|---|---|---|---|
| 300 M rows | 610 MB | 7.4 s | 7.4 and 7.6 ms |
| 3.36 billion rows | 6.6 GB | 25.4 s, where a plain copy took 3.1 | 15 and 110 ms |
| 5.4 billion rows, **extrapolated** | About 10.6 GB | 31 to 37 s | |

The lower estimate adds 4 GB at the 740 MB/s of that heal's first six seconds. The higher one draws a line through the two runs. So the target of 30 s is probably missed.

| Seconds | What happened in the large heal |
|---|---|
| 0 to 6 | 4.5 GB of parts were copied, while both sources flushed. |
| 6 to 12 | The flushes went on, and little was copied. At 10 s the cycles ran out of time, and six cells were planned again. |
| 12 to 15 | Almost nothing was flushed or copied. |
| 15 to 22 | One source wrote nearly all the pieces that were left. The other got none, and began the routine flush of its largest head. |
| 22 to 25 | One cell was planned once more, and 1.6 GB were copied. |

So about half of the time was not the flush's cost, but the order of the work. The last copies could have run from the sixth second, and both sources could have shared the last head. Why they did not was not traced.
A cycle's budget of bytes and its limit of ten seconds are the first things to look at. Merges also took 10.5 of one source's 89 CPU-seconds.

## A lone tenant's bulk load

The collapse of that first attempt needs no patch, because a tenant that is alone has no share to hold it back. Two nodes of one core and 4 GiB each, with the third down, were sent 1.9 million series by 30 senders, in requests of 120,000 rows.

| Tenants | Rows saved a second | |
|---|---|---|
| 50 | 3.0 M | |
| 1 | 1.1 M | Heads filled, and writes got a 503. A flush of half a million series took 21 to 40 s. |
| 1, on release 0.6.0 | 0.4 M | Writes got a 503 too. |

These are single runs on shared cores. The flush probably gets too little of the processor beside requests that will only be refused. That [was so, and is mended](bugs/bulk-load-starves-its-flush.md).

## What it cost

**An index that gives way keeps its heads for longer.** One pass over all heads could take seconds, and kept alive those that were flushed meanwhile. A node that replayed 800,000 series in 256 MiB then went
over that budget in three of eight runs of `TestARestartWithLessMemoryReplaysWithinIt`, with peaks of 193 to 266 MiB. The pass now drops flushed heads as it goes, and nine runs peaked at 190 to 201.
