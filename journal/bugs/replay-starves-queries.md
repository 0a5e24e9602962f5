# After a restart of every node, queries waited while senders caught up

**Found by** an independent test of overload.

**How it shows.** Six nodes share two cores in `stemma bench backlog --restart`. Half of the queries in the catch-up ran out of their 8 s. With `--load 0.8` their median was 15 s.
Freezing the nodes, in place of killing them, did not show it: all were answered, within 5 s.

**Cause.** Scans wait for the replay of the log. Replay gave way to requests even then, and each of its reads and locks queued behind the many writes under way.

**Fix.** A replay that a query or a peer waits for gives way to nothing. While a read waits for it, the node's router also begins only four writes at a time.
Queries use a replica that has replayed if there is one, so the restart of a single node seldom narrows its router.

Each line is one run, on a machine with other work. Its capacity varied from 90,000 to 230,000 rows a second.

| Build | Queries answered in 8 s | Median | Share of the capacity saved in the catch-up |
|---|---|---|---|
| 0.6.0 | 46% | 8 s | 87% |
| Before | 52% | 7.9 s | 133% |
| With 24 writes at a time | 97%, 87% | 1.0 s, 1.1 s | 113%, 82% |
| With four | 100% | 2.0 s | 106% |

Another run with four, and a timeout of 30 s, answered all within 9 s. What is left is the replay's own CPU time.

**Cost.** Few rows are saved until the replay has ended: under a tenth of the capacity in the first five seconds here.

**Test.** `TestAReplayThatAReadWaitsForDoesNotGiveWay` and `TestFewWritesBeginWhileReadsWaitForReplay`.
