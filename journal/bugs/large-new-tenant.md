# A large new tenant stopped all writes (R18): four causes fixed, and still open on 408 nodes

**Found by** [a run on 405 nodes](../keepers-at-400.md), whose fixes had only unit and planner tests.

**Tried.** `TestALargeNewTenantStopsNoWritesWhileItSpreads` brings a tenant of 200 times the rate at which a shard splits to 24 simulated nodes, beside a small one.
It spreads to nearly all of them in a minute, and no write of either fails or takes a second. The simulator has no limit on CPU, so that shows the moves and not the load.

**On real nodes.** `stemma bench fleet new-tenant --node-cores 1 --sticky --live 100000 --newcomer 12 --days 0` brings 1.2 M rows a second to 24 nodes of one core.
The tenant had spread after 7 s, and yet 10,231 of its writes failed in 50 s, right to the end, and only 66% of its rows were saved. So the cause was not the spreading. It had too few shards for a second relay, so one core relayed all its rows.
With [relays for fewer shards, and direct writes for larger pieces](../zone-cut-at-load.md#relays-and-shards-of-a-large-tenant), none failed in 35 s, and only those of the first two seconds took over a second. Each is one run, and other changes lie between them.
Other tenants' p99 still rose 30 to 90 times in the worst ten seconds, in a run whose host was short of CPU.

The first run's other fault, rebuilds that hung capped disks, is in [checkpoints-hang-slow-disks](checkpoints-hang-slow-disks.md).

## The collapse on 408 nodes

With those fixes, a new cluster of 408 nodes of two cores and 3 GiB got 3 M rows and 3,000 queries a second at once, a third of it from one tenant.
That tenant's first three nodes were soon taken for down. Its shard was split in 12, but no seat of them moved, and they refused everything, for other tenants too.
After five minutes the load was paused for 15 s and then lowered, and the tenant still saved nothing for 150 s.

Two of the three had 35,000 and 52,000 goroutines, most of them waiting to read-lock the view. That suggested work under the lock that grows with the fleet.
It was a wrong guess: everything under the view's gate took less than 3% of the CPU.

**Nothing bounded what a node took from all its peers.** Each router had its window, and 16 calls to each peer. But 408 routers are 6,500 calls, and each was a running goroutine.
With thousands runnable on two cores, whoever is handed a lock may wait a whole round of the run queue, and one writer of the view stopped every call, pings included.
The eight calls of replication that would have finished a write waited among them, so no write ended in time, and each was sent again to three members in eight rounds.
A call that was given up kept its goroutine and its body. On one node those bodies took 1.2 GB, the heap was past the collector's limit, and collecting took a third of the CPU.
Commits looked like a hung disk, so control evicted the nodes too.

Now `ingest/intake.go` works on a few calls, parks some more undecoded, and refuses the rest. One shipment is decoded on each core, with separate turns for replication.
A router that is refused spares that node the tenant's rows for a second. In the simulator's story, 180 writes made about 300 shipments with that pause and 8,000 without.
Whether the node is open is now read without the view's lock.

The first version had a line for each shard, each with a small share of its own. Splits then multiplied the room, so the lines are by tenant.

**A busy node was taken for dead whenever it had news.** It hung up its waiting heartbeat, made a report, and beat again, and control allows 200 ms for that.
Each move is news. So a move made a staying member look dead, which abandoned the move, which was news again. The old beat now stays open until the next has set out.
A longer grace would have delayed the notice of every real death.

**A shard's second seat waited for its first to be filled.** A write needs two members, so one new member gains nothing, and it had to fetch its rows from the overloaded ones.
Meanwhile the pieces were split again where they were. A swamped shard that holds few rows now moves on at once. That is safe because those who leave keep their rows until all three members have them.
In the large run, the log also shows seats moving off lightly swamped nodes, three of them onto one of the hot three. Nodes with four times the mean rate now go first in all zones,
and may use four times as many moves. That part was not measured by itself.

## On one machine

Eighteen real nodes shared two cores, except for the tenant's first three, which shared a third core with six busy loops. The tenant sent 60,000 rows and 100 queries a second.
Each line is one run of 40 to 52 s, on a machine that had other work.

| Build | Rows a second in each 10 s | Moves abandoned | Verdicts of a failed node |
|---|---|---|---|
| Before | 18,784, 399, 0, 0, 0 | 66 | 12 |
| With the intake and overlapping beats | 17,999, 8,379, 3,608, 3,964 | 71 | 0 |
| With hurried moves too | 17,094, 3,198, 155,776 | 0 | 0 |
| The same, with 600 queries a second | 32,757, 77,789, 67,114, 61,580, 60,591 | 1 | 0 |

The intake alone was tried only with twelve busy loops. It saved nothing after the first ten seconds, and 249 moves were abandoned for a member that was "down", which is how the second cause was found.
A second run of the last build stalled, with 31 moves abandoned. All its processes had idle priority on a full machine, so it shows only that nodes with hardly any CPU still cannot move seats.
A layout of 36 nodes was useless, since the other 33 ran out of CPU once the tenant had spread.

**Tests.** `TestMembersThatEveryRouterFloodsBeginLittleAndRecoverAtOnce` has two planted bugs, for the bound and for the pause. The simulator has no limit on CPU, so the other causes have unit tests:
`TestAnOutdatedBeatStaysOpenUntilTheNextHasBegun` and `TestASwampedShardMovesOnWhileItIsFilledOnlyIfItIsYoung`.

## Again on 408 nodes: still open

With all three fixes, the tenant saved almost nothing in four minutes, and nearly all its queries failed. One machine was also lost during that run.
Some pieces did reach other nodes. One of the first three had 7,500 goroutines, nearly all parked, but the other two were too busy to give a dump.
In the profile of one of those, collecting took half of the CPU, and the busiest handler was `query.ask`. Another run, of 510,000 rows a second and no queries, spread well.

So the next cause is probably the same one on the side of queries: nothing bounds the polls that a member begins, and it answers those that were given up.
A trial had it answer 64 at once, drop those given up, and be asked only twice a second by each node while far behind. On 18 nodes that did well with 100 queries a second
(no write failed), and stalled with 600 (nothing saved after 30 s, and 31 moves abandoned). It also failed a story about S3, so it was left out.
That layout has too few routers to flood a member with polls. In its stall, scans of unindexed heads took 45% of a hot node, and writes under 10%.

What is missing seems to be one rule for the whole node: while its run queue is long, it should refuse the heavy tenant's scans and polls, and give its time to moves.

## What remains

- A request needs all its shards, so the tenant saves little until the last piece has two members with time to spare.
- Placement sees the rows that were committed, not those that were refused, so it underestimates the tenant at first.
- Queries are bounded only as before, by the places for scans. Matching series in heads that had no index yet took 30 to 40% of a hot node's CPU.
- The intake is of a fixed size. A node whose writes take two seconds coordinates at most about 256 KiB a second for each core, for one tenant of other nodes' routers.
- In the large run, status once said that control was down. The cause was not found.
