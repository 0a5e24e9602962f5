# A large new tenant stopped all writes (R18): partly fixed

[Starting at full load](../starting-at-full-load.md) has the last causes and their fixes. This page ends where that one begins.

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

## Again on 408 nodes

With all three fixes, the tenant saved almost nothing in four minutes, and nearly all its queries failed. One machine was also lost during that run.
Some pieces did reach other nodes. One of the first three had 7,500 goroutines, nearly all parked, but the other two were too busy to give a dump.
In the profile of one of those, collecting took half of the CPU, and the busiest handler was `query.ask`. Another run, of 510,000 rows a second and no queries, spread well.

So the next cause is probably the same one on the side of queries: nothing bounds the polls that a member begins, and it answers those that were given up.
A trial had it answer 64 at once, drop those given up, and be asked only twice a second by each node while far behind. On 18 nodes that did well with 100 queries a second
(no write failed), and stalled with 600 (nothing saved after 30 s, and 31 moves abandoned). It also failed a story about S3, so it was left out.
That layout has too few routers to flood a member with polls. In its stall, scans of unindexed heads took 45% of a hot node, and writes under 10%.

## Queries buried the members

In that run, control's log shows the shard split in eight within seconds. Six pieces then stayed put, since each move was abandoned for a member that seemed down or unable to work.

The earlier trials had missed this because the load kept only a quarter of a second's queries in flight. With `--tenant-senders 3000`, queries keep coming whatever becomes of earlier ones.
The old build then collapsed in each of three layouts. In one, a member had 19,000 goroutines and had not reached control for 36 s. Three more causes showed.

**Queries multiplied as they failed.** A poll asks an unproven member again every 160 ms or sooner, and a refused read polls and reads all holders up to five times.
Now a node that has refused a write in the last 20 s, and has more tasks ready than cores, gives each tenant's polls and reads a quarter of its time (`query/ration.go`).
A router that it refuses sends it none of that tenant's for a second, and those queries use other replicas or get a 503. In the story, 400 queries made about 330 polls with that pause, and 7,000 without.

A long run queue alone was not made the trigger, since any burst of queries has one. The first version held for 5 s after a refusal, and lapsed while the node was still swamped: refusals stop as the routers' windows shrink.
With a dozen routers the first refusal could come 10 to 25 s late. So a tenant is also rationed once it has 64 scans on a node whose writes take over a second.

**Moves beside a swamped member were given up too soon.** A joiner may wait five seconds for that member's undecided writes, and a move had three. Each timeout also halved the window for moves.
Such a move now has nine seconds, and the member may be three seconds overdue. If it really dies then, the shard's writes wait that much longer.

**Scans starved the index that makes them cheap.** Only a scan that had 8,192 unindexed series to check hurried the indexer. Sixteen scans with fewer each took 30 to 58% of a hot node's CPU, and left it 3 to 4%.
Now their sum counts. In one run that made it 13% and 6%.

Fifteen nodes shared three cores, except for the first three. Those were stopped and continued every 20 ms, which left each about a tenth of a core. The tenant sent 8,000 rows and 120 queries a second. Each line is one run.

| Build | Rows a second in each 10 s | Moves abandoned |
|---|---|---|
| Before | 5,900, 200, 0, 0, 0, 0 | 65 |
| With rations | 2,792, 0, 300, 26,997, 9,796, 8,199 | 110 |
| With more time for moves too | 2,300, 9,171, 12,400, 8,200, 7,999 | 14 |
| The same | 3,500, 200, 16,373, 10,990, 8,899 | 23 |
| The same, with reads first charged 25 ms and not 50 | 3,700, 100, 200, 299, 4,300, 19,799 | 147 |
| With the rule of 64 scans too | 7,800, 8,200, 7,995, 7,999, 8,000 | 0 |
| The same | 3,800, 2,899, 3,399, 21,566, 8,300 | 33 |
| With the hurried index too, and 150 queries a second | 7,300, 7,185, 7,739, 9,800, 7,999 | 42 |

Runs of one build differ more than the later builds do, so the table does not show what each later change gains. The best run shed nothing at all.
With 16,000 or 25,000 rows and 250 or 500 queries a second, rations kept the members alive, but the other nodes filled their three cores and hardly any rows were saved.

## On 150 nodes: the tenant spreads, and then the machine is full

The first three members had a core each, and 147 nodes shared 29 with the load: 450,000 rows and 1,000 queries a second. Each build ran once.

| | Before | After |
|---|---|---|
| Most goroutines seen on a first member | 24,384 | 1,381, on the two whose figures were kept |
| Its longest time without an answer from control, under load | 10.6 s | 0.8 s |
| Moves abandoned | 386 in about a minute | None in the first 45 s, which had 64 splits |
| Rows a second in each 10 s | Not kept | 265,158, 600, 28,383, 40,685, 69,538, 0, 0 |

So the first members survive and hand the tenant over. But the other nodes' cores were nearly full from 10 s on, and the cluster had not recovered after 80 s.
They spent 28% of their CPU on scans and 13% on indexing new series. From 45 s on, control took many of them for slow, failed or down, and added 800 moves to the load.
Those nodes had a fifth of a core each, and it was not tried whether they could carry that load once settled. A cluster that is short of CPU as a whole can still collapse.

## On 408 nodes: the writes recover first

With all of these fixes, at fe4c07c6, a new cluster of 408 nodes again got 3 M rows and 3,000 queries a second at once. **It recovered with no help.** This is one run. The tenant sent about 10,000 queries in each ten seconds, and each had 10 s to finish.

| Seconds | Rows a second, all tenants | Failed writes | Failed queries |
|---|---|---|---|
| 0 to 10 | 2.3 M | 10 | 6,484 |
| 10 to 20 | 3.7 M | 1,035 | 10,483 |
| 20 to 90 | 3.0 M | None | 2,300 to 6,000 in each ten |
| 90 to 110 | 3.0 M | None | 1,017 |
| 110 to 150 | 3.0 M | None | None, with p99s of 1 to 5 s |
| 150 to 170 | 3.0 M | None | 449 |
| From 180 | 3.0 M | None | None, with p99s of about 0.1 s or less |

The five senders that had only other tenants saw no failure. History was being stored at about the time of the relapse, which may explain it.
The hottest nodes spent 45% of their CPU sifting parts that had no label file yet. Those were probably the parts that new members had just fetched, so the next thing to try is to index them sooner.

## A bulk load with one node down

One tenant loaded three nodes of 1 GiB on four cores as fast as 200 senders could, at 2.5 M rows a second. After one node was killed, each of three runs had ten seconds in which nothing was saved.
Both survivors' heads were full. Each write was encoded, decoded and refused in up to eight quick rounds, and that starved the flush.
Those pauses are now 16 times as long, up to 2 s. In one run with that, the worst ten seconds saved 720,000 rows a second. `TestAWriteOutwaitsFullHeads` has a planted bug for it.

## A fleet that is short of CPU

Twenty-four nodes were each capped at an eighth of a core, and 300 small tenants made 100 requests a second. For 50 s a new tenant offered 400,000 rows a second of 1.5 million series, and 300 queries.
It soon saved next to nothing, and more of the others' requests failed with each ten seconds. With twelve nodes of a quarter of a core, two failed. With a quarter of the rows and no caps, none did.

**The window let the tenant's failures multiply.** A request that a later one overtakes stops counting after 2 s, so that a dead shard does not fill the window. The small tenants overtook all of the large one's,
so each router let another window of those in every two seconds. They all timed out, and the others queued behind them at the members.

While calls between nodes are late and several tenants are present, such a request now curbs its tenant, if that has 24 under way (`ingest/curb.go`). It may have two, and earns another with each that is saved [without having been stuck](curb-never-lifts.md).
A router that refuses a curbed tenant also rations queries. A tenant with fewer under way is left alone, since [slowness while seats move](../overload.md#wrong-guesses) is no overload.

| Build, in alternate runs | The others' failed requests, of 5,800 | Their worst p99 in ten seconds |
|---|---|---|
| Before | 197, 96 | 10 s, 9 s |
| With the curb | 5, 1 | 5 s, 5 s |

The cost is the curbed tenant's rate, until its requests are prompt again. `TestATenantThatOverloadsTheFleetEarnsItsRequestsAgain` is the test.

## What remained in 0.7.1

- In that scene the others still take seconds, a few of them fail, and control evicts one or two nodes as slow.
- A member that is sent no writes at all rations nothing, so queries alone can still bury it.
- `TestSwampedMembersShedOnlyAFloodOfQueriesAndAreSparedIt` has planted bugs for the ration and the pause, and a unit test covers the moves. No test covers the rule of 64 scans, the hurried index or the pause for relays.
- A request needs all its shards, so the tenant saves little until the last piece has two members with time to spare.
- Placement sees the rows that were committed, not those that were refused, so it underestimates the tenant at first.
- The intake is of a fixed size. A node whose writes take two seconds coordinates at most about 256 KiB a second for each core, for one tenant of other nodes' routers.
- In the large run, status once said that control was down. [Three causes](status-says-control-is-down.md) were found later.

## Three more attempts

The scene of 24 capped nodes ran for 25 s, two at a time. The others' failures are mostly writes that time out in the first 20 s. None of these changes was kept.

| Change | The others' failed requests, of about 2,500, in each run |
|---|---|
| None | 0, 1, 0 |
| A heavy tenant is curbed as soon as calls are late | 0, 2, 1 |
| Queries are rationed from that moment | 1, 1, 0 |
| Both | 1, 0, 0 |

The next thing to try is to let small tenants' writes pass a large one's on each link. `TestKnownOthersAreServedBesideAVeryLargeNewTenant` has a smaller scene, and failed now and then.
