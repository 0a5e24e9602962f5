# Status in a heal, and in a large fleet

## Late is not down

On capped links, status called two healthy nodes down and said "Requests are refused", while every request was served. A node that had left any call unanswered for 30 ms got only 200 ms for the roll call.

| Option | Verdict |
|---|---|
| Ask again, for longer, whoever control finds live | A frozen node looks the same for five seconds, and would cost each status four. |
| Keep the short limit for nodes that have been silent for five seconds | Taken. |
| A third state for a node that misses the limit, while control and the asker both hear from it | Taken. Its copies do not count, which errs on the safe side. Its shards do not count as refusing, and the first line names it. |

`TestStatusCallsNoNodeDownForBeingSlowToAnswer` plays it. A try on real processes, with each link at 750 kB/s and a queue of 400 ms, showed no false "down" in either build, and so proves nothing.
In that try one of 25 queries timed out after 10 s in the new build, and none of 29 in the old. That was not traced.

The time of three copies adds the wait to an estimate of the copying. No speed is known before a rebuild, so it assumes 75 MB/s for each receiver. On six small nodes it foretold 60 s from the kill, and three copies came after 58.

## What grows with the square of the fleet

These are kB for each node, in the simulator, over a zone's cut of 40 s and its return, with a status every two seconds. There were two shards for each node. A figure that grows with the fleet is a square.

| | 12 nodes | 24 | 48 |
|---|---|---|---|
| Requests for reports, before | 17.9 | 26.6 | 32.9 |
| Requests for reports, now | 14.0 | 15.2 | 15.4 |
| Reports | 35 | 38 | 37 |
| Surveys | 47 | 51 | 51 |
| Routes | 3.4 | 4.6 | 8.7 |
| Heartbeats | 75 | 81 | 99 |

**Status.** Each request named every node, and each second look at moving shards named every such shard: for 1,000 nodes and 8,000 shards, an estimated 270 MB a look. A node now keeps the list of nodes and is sent its digest, and hears only of its own shards.
The list is still sent whole when it has changed, which is about 15 MB among 1,000.

Much of a large status was waiting. A silent node got 5 ms for each node of the fleet, which is 5 s among 1,000, and now gets that only while control hears from it.
A census no longer waits for more than 64 nodes to finish repairs, or for over half a second if more than 256 shards are moving. In a large return it may therefore miss a moment of three copies that it used to wait for.
**None of this was timed on a large fleet.** [Later runs](a-thousand-nodes.md) missed the goal of 3 s on 1,000 nodes.

**Surveys** are no square. They grow until a node's shards all have different partners, and then stop. A slower cadence would only have delayed proofs, and was not built.

**Routes are still a square,** since every node reads every changed record. Two cures were considered, and neither was built.
To read only the records that were found stale costs a refused call for each of the others, on a client's request. To pass them down a tree of nodes needs a cursor that holds across a rebuild of control.
Every heartbeat's reply also has every verdict, which is a smaller square while many nodes are unwell.
