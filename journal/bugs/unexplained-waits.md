# Three unexplained observations (not reproduced)

**Found by** a review of the records. None breaks a promise: all ended well within ten minutes, and status said what was short.

| Seen | Likely cause |
|---|---|
| [Up to 22 kB on two copies](../lost-disk.md) half a minute after a rebuild | Balance was then [moving seats to the wiped node](balance-fills-a-refilling-node.md), and [late rows of a move](move-leaves-late-rows-on-two-copies.md) waited for their third copy. Both are fixed. |
| Placement [not at rest](../placement.md) after growth | Shards that grow are split, which copies nothing. The fleet that [fetched twice what it stored](../against-the-release.md) is from before shelves waited for a backfill. |
| [126 s to converge](../soak.md) after an absence of 30 s | An evicted node's probation, which doubles from 30 s. That was the cause of the one slow case that was traced. |

The causes are inferences. The original runs kept too little to check them.

**What was tried**, on real processes with default settings, on four shared cores. Each is one run.

| Run | Result |
|---|---|
| 15 nodes under 5,000 rows and 20 late requests a second. Two wipes, with status polled twice a second for 45 s after readiness | `three_copies` in all 174 polls. d3e39d4 did not show it either. |
| The same cluster: a node killed, and one paused, for 30 s | Converged after 1 s and 5 s. |
| The same, grown to 18 nodes | The last move was in the first 30 s, the last split in the next 30, and nothing followed in two more minutes of load. |
| 15 nodes, watched for six minutes after the load ended | One round of 8 moves, as the rates ran out and bytes alone counted. Nothing in the last four minutes. |
| 18 nodes under late rows and a backfill: 16 episodes of zones cut off, killed, paused or wiped, and of two nodes wiped | Convergence took at most 15 s. No answer was wrong. |

**In the simulator**, on 48 nodes with 30% of requests late. Shelves were cut at 4 kB, so that a few rows move them.

| Run | Result |
|---|---|
| Two wipes, with status polled each second for 45 s after readiness. Two seeds | `three_copies` in all 180 polls. |
| A node killed, one paused, and one with a hung disk, each for 30 s. Two seeds | Converged after 1 s, 1 s and 31 to 32 s. The last is the probation. |
| Grown to 60 nodes under load, which ended 90 s later. One seed, watched for 35 minutes | About 180 seats moved in the first 30 s, and none afterwards. Shelves were cut and moved in waves, of up to 74 in half a minute at first, 14 after a quarter of an hour and 3 after half an hour, with three to seven quiet minutes between the later waves. Their number stayed at 556 for the last twelve minutes. |

So seats came to rest at once, and shelves only nearly. Flushes and merges change the sizes by which shelves are weighed long after the load, which would explain the waves. That was not traced.

The observations were of larger fleets or longer runs, which were not repeated. No test fails for them.

## The rows on two copies

The record does not say that a row waited half a minute. It says that status showed a shortage twice, half a minute after the rebuild. A move of a seat does that by design: in its first epoch a write goes to two members (rule 6).
Such rows could then wait 20 s or more, which `TestLateRowsOfAMoveGetTheirThirdCopyAtOnce` now rules out.
`TestNoRowWaitsForItsThirdCopyAfterARebuild` plays the whole sequence: a backfill, a wipe, and 45 rounds of fresh and late rows with a move among them. Each round must have three copies within 6 s. It has never been seen to fail.

## Three more, from the runs on 408 nodes

These were only reviewed, since [that fleet](../fleet-on-many-machines.md) took many machines.

| Seen | Verdict |
|---|---|
| No `three_copies`, though no byte was on two copies | The first needs a count by a member at each shard's present epoch. The second adds up only the shortages that were reported. So a report that is late, or from before a move, gives just this. Reports took 6 s then, and seats were about to move. It errs on the safe side, and status gives it as a reason. |
| Two fifths of a zone fetched under half as much as the rest | Not traced. Shelves are dealt whole, and about 220 of them among 136 nodes would give 85 nodes two and the others one. The count was not kept, but a run with 304 kept 110 busy. It costs only speed. |
| The proof by wiping was not finished | Two machines in different zones had been lost for good, so their shards were rightly refused. The repeat passed all 102 samples. |
