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

**No target for the heal is met, and the last build is the slowest.** Its tails after a kill are shorter than at the start, but its heal is longer.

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

So those three changes are not shown to help. The last run had no trace, and why it was slower is not known.
Three things differ: tenants have two turns beside the flush, nodes have a spare Go processor and always yield their thread, and the machine's cores waited 30 s for their host, against under 1 s in the other runs. Timing each apart is the next step.

**Four missed hours were not measured.** To load 5.4 billion rows in minutes, the patched build switched fair shares off, gave the two sources all cores, and was offered 28 M rows a second in requests of 120,000.
It saved 3.6 M a second, where the ordinary backlog gets 7 to 8.6 M, and was stopped after five minutes. A small model collapsed too: full heads refused the peer's writes, and each node had 7 GB on its disk for under 675 M rows.
A tenant that is alone has no share to hold it back, so the product may do the same, which was not tried. With 200,000 series, the same 720 steps healed in 0.47 s.

## What it cost

**An index that gives way keeps its heads for longer.** One pass over all heads could take seconds, and kept alive those that were flushed meanwhile. A node that replayed 800,000 series in 256 MiB then went
over that budget in three of eight runs of `TestARestartWithLessMemoryReplaysWithinIt`, with peaks of 193 to 266 MiB. The pass now drops flushed heads as it goes, and nine runs peaked at 190 to 201.
