# Placement

**Problem.** Seats must spread by bytes and by rate, move little when nodes join, and give each node many partners. Hashing shards
to nodes knows nothing of size or rate, and records are needed for epochs anyway. So a pure planner reads the whole fleet and
returns steps. For 1,000 nodes a plan takes 6.5 ms when calm, and 78 ms with a zone away.

It helps the node furthest from its zone's mean with the move that most lowers the sum of squared loads. It starts at 15% and
stops at 7%. On made-up shards of uneven size, growing from 100 to 125 nodes moved 1.03 times the ideal bytes, and left every node
within 14% of the mean in bytes and in rate (`TestGrowthMovesLittleAndEndsEven`).

## Split, then move

One tenant sent 60,000 rows/s to 12 real nodes for 100 s, starting in one shard.

| | Moves | Fetched |
|---|---|---|
| Move pieces as soon as that helps | 92 | 267 MB |
| Split fully first, unless the node has five times the mean rate | 82 | 174 MB |

With the second, the load was spread after about a minute, to within 11% of the mean, and no request failed. The exception is for
large fleets, where three nodes cannot carry a third of all traffic through nine rounds of splitting.

## Rates

The planner was right on steady numbers and wrong on real ones. With 2,000 tenants each writing once in 15 s, 100 nodes made 4,321
moves in 100 s and never came to rest. A shard's rate was a 20 s moving average of the highest of three members' reports. That
average swings by about a third with bursts 15 s apart, and members measure over different spans, so the highest counted one burst
several times. It is now the members' mean, averaged twice, which stays within 4% (`TestRateHardlySwingsWithScrapes`). A new
controller also waits 40 s before it trusts rates, or every failover would move shards by its first glimpse. Splits
go by the first average alone: on the second they came too late, which the simulator caught.

That left about one move in five seconds on the same 100 nodes, before other load on the machine spoiled the run. One threshold of
12% then both started and stopped the moves, so a node was left just inside it. Hence the two above.

That did not end the trickle. Printing the weights on 24 nodes showed why: a minute and a half after a backlog, the smoothed rate
was still 46,000 rows/s for a true 10,000, and the planner was following the backlog's fading shape. It now waits while the
fleet's two averages differ by more than a fifth. That alone balanced nothing for over three minutes after a backlog of 230 times
the live rate, so the averages also start afresh when the fleet's rate slumps.

A wrong guess along the way: a move had to shrink a node's worst dimension by a set amount. A node that was short of both bytes and
rate then refused every shard that helped only one, and stayed 98% empty. The test is now its distance from the mean.

## A zone comes back

With 1,000 nodes on one shared machine, the cluster had not converged 230 s after a cut-off zone returned. One plan began 2,028
moves back, the machine was overloaded, up to half of the moves timed out and were begun again, and the starved etcd members gave up
after 20 s without a quorum and started afresh. Moves that can wait now have a window that timeouts halve, a move has longer when
many are under way, and a member waits three minutes unless another process is waiting for it. The run has not been repeated at that size.

## What real nodes did not reach

`stemma bench fleet grow --nodes 24 --hold 60s --series 150000 --tenants 500 --live 10000 --before 400` served every request and left
the busiest node at 1.14 times the mean rate. But it moved 1.68 times the ideal bytes, and the fullest node held 1.62 times the
mean; the targets are 1.3 and 1.2. In a second run, ended before any node was added, one node had 24 MB in 10 shards and another
1.7 MB in 7. The cause is not established. Three candidates: only a swap of two shards would help, and the planner makes single
moves; shards this small are never split by size; and the bytes of a part that straddles a split are shared out by key width.
