# Four mechanisms that looked spare

## Problem

A design review listed mechanisms that seemed to cost more in complexity than they gained. Each was to go unless it could be shown to
pay, or its removal could lose a row. All four stayed.

## What each is worth

| Mechanism | Size | Without it | How we know |
|---|---|---|---|
| A late first flush in a peer's outage (`store/outage.go`) | About 35 lines, 2 constants | A node that misses ten minutes across midnight fetches 40.9 MB, not 31.2. That is about 1.8 times what it lacks, not 1.4, and the limit is 1.5 | [Measured when it was built](fetched-bytes.md); not run again |
| A cut when rows pile up behind a frozen peer (`newlyStalled`) | About 15 lines, 1 constant | 53.6 MB, not 32.0: about 2.5 times | The same |
| Refilling from the kept log (`store/refill.go`) | About 100 lines, 1 constant | Saved rows are lost when every copy of a fresh part goes, though three logs still have them | `Refill` was made to return at once. All three stories in `node/refill_test.go` failed |
| Of that, dormant segments | About half | The same rows are lost if the nodes restart first | `wakeRetired` was skipped. The story in which every node is down ended with a hole |
| Three ways to start a query | See below | | |

The review priced the first two in megabytes, 10 and 22 a heal, which looks small. The target is a ratio, and each decides it alone.

Refilling is good for only the 15 minutes that a flushed segment is kept. But all three replicas flush at about the same time, so
those are the minutes in which one cause, such as a bucket that is emptied, takes every copy of a part that the logs could replace.

## Three ways to start a query

| Who asks | Start | Without it |
|---|---|---|
| A member of the shard | Reads its own copy while it asks the others | The median for one series is 1.34 and 1.09 ms, [not 1.03 and 0.87](reading-one-replica.md#reading-ahead) |
| Another node, for several shards | Asks one member, then has a second answer and read | Four calls for each shard, not two, and a fleet's cost is by the call |
| Another node, for one shard | Asks all three, then reads one | With a member just frozen, the query takes 10 ms of simulated time, not under 1 ms |

The third looked the weakest, since it had no figure, so its removal was tried: every node that is no member asked in turn.
`TestAFrozenMemberCostsNothing` then gave the figure above, and most alerts are such queries. The removal saved one parameter and no
lines. Asking everyone is what the other two fall back on, and `suits` reconciles only those two, so both had to stay anyway.

## What was merged instead

| Written twice or more | Now |
|---|---|
| Stop at the first error | `sched.FirstError` |
| A TCP proxy for slow links, and one for partitions | `lab/proxy` |
| Abandoned writes by day | `extent.ByDay` |
| Replacing a file in one step | `disk.ReplaceFile` |

The partition by nftables (`lab/harness/partition.go`) is a third way to break a network, and stays. The fleet benchmarks that use it
measure CPU and latency, and a proxy would copy every byte between hundreds of nodes on the same cores.
