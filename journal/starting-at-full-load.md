# Starting at full load

## Problem

On 408 nodes, a tenant that began at a million rows a second [had not recovered after three minutes](where-the-time-goes.md#a-harder-start). Control made 1,913 moves and 155 splits.
That tenant needs about 54 shards, and so about 160 moves.

The scene was made small: 24 nodes, each capped by a `cpu` cgroup at 2.5 ms in every 20 from the moment that the tenant begins.

```sh
stemma bench fleet new-tenant --nodes 24 --sticky --series 400000 --tenants 300 --live 15000 --queries 12 --newcomer 2 --days 0 --before 2 \
  --calm 4s --hold 45s --verify 0.01 --node-flag=--cores=1 --node-flag=--memory-bytes=1GiB
```

It showed what the large run had: the tenant never recovered, healthy nodes were evicted, and the first three stayed at their caps for 35 s after the load had ended.

## Causes

| Cause | How it was known | Change |
|---|---|---|
| Placement goes by committed rows. A swamped shard commits what one node can, and its rate is a mean over 30 s. | By arithmetic: among 400 nodes a tenant is cut at 1.12 times the mean node's rate. At 50 M rows a second that is 420,000, which three nodes that are half busy cannot commit of new series. So it might never be cut. | A node names the tenant that swamps it. If two members name the same, the shard is cut in up to eight, and each piece weighs at least 0.75 of a node. |
| When a hot shard could not move, relief moved the node's other seats instead, until it was down to the mean. | The code, and a planner's test. 45 nodes with 24 seats each would explain over half of the 1,913. | Light seats move only while the load that will stay is twice the mean. |
| A swamped node is slow, so it was evicted, and all its seats got stand-ins. | Two to four evictions in each small run. | It is excused while the same tenant swamps nodes in every zone. A weak machine is swamped in only one. |
| Each second of taking new series leaves a node several seconds of work: it indexes them, flushes them, spells them out for new members, and checks them for queries. | Profiles of the first three, long after their seats had gone. | A tenant that is new to a node is named after 250 ms of trouble, in a heartbeat that is sent at once. Its pieces may be cut again with no wait. |
| Every router lets 24 requests in before it learns anything. | In the known test, that is 430,000 new series, or 20 s of the fleet's one core. Other tenants' writes queued behind them to the end. | A heavy tenant that is new to a router begins with two, and earns one with each that is saved. |
| Small tenants' writes shared calls with the large one's, and were refused with them. | Their errors said so. | While the cluster is slow, heavy tenants' writes have a link of their own. |
| A node that gets only part of its cores never counted as overloaded, and so shed no query. | Noted in [lending and shedding](lending-and-shedding.md). | A late write counted too, if tasks had been queuing for a core. The runs below had that rule, which was [taken out again](lending-and-shedding.md#writes-go-first-and-hear-sooner). |

## Options

| Option | Verdict |
|---|---|
| Measure the load on offer, at the members or the routers | Not built. Nobody sees it: routers hold rows back, and senders wait for their answers or send the same rows again. |
| Cut and reseat in one step | Not built. It needs a new rule of replication, and three moves take under a second once the members have time for them. |
| Cut by the number of nodes that could help | Chosen. It may overshoot, so it stops at the number of shards that a tenant with a third of all rows would have. Measured rates take over from there. |

In a planner's model where a node has room for one mean node's rate, a tenant of 45 times that ends on 408 nodes in 57 shards, after 168 moves. No other tenant's seat moves.

## Runs

Each line is one run on a busy machine. No answer was wrong, and no other tenant's request failed. The counts of moves include about 20 that spread the other tenants before the event.

| Build | Rows saved | Failed writes, of 675 | Failed queries, of 1,080 | Writes prompt after | Moves | Splits | Evictions |
|---|---|---|---|---|---|---|---|
| Before | 48% | 481 | 778 | Never | 182 | 24 | 4 |
| Cuts for a swamp of 1.5 s, with no eviction and no light seat moved | All | 118 | 511 | Not in 45 s | 63 | 19 | 0 |
| Named at once, and cut in more pieces | All | 40 | 210 | 24 s | 45 | 15 | 0 |
| With the changes at the routers too | All | 98 | 367 | 25 s | 65 | 17 | 0 |
| 0.7.1, with the host much busier from here on | 13% | 593 | 975 | Never | 763 | 24 | 23 |
| The same | 8% | 625 | 978 | Never | 733 | 28 | 22 |
| All the changes, once [idle nodes were narrowed](fewer-wake-ups.md) | 23% | 589 | 722 | Never | 123 | 22 | 2 |
| The same | 13% | 625 | 786 | Never | 111 | 20 | 2 |
| And a narrowed node may count as crowded | All | 213 | 532 | 42 s; none failed after 25 | 64 | 15 | 0 |

A capped node uses so little CPU that it was narrowed, and a narrowed one never counted as crowded. So it named no tenant. Only this benchmark showed that: no test in the gate takes a swamp from a real node to control's cut.

With twice the rows and 2.5 times the queries, all 24 nodes were full and no build became prompt in 45 s. The build before saved 13% of the rows, with 214 moves and 2 evictions.
The new cuts and relief alone saved 99.6%, with 124 moves and still 2 evictions. With the excuse it was 93%, 68 moves and none.

`TestKnownOthersAreServedBesideAVeryLargeNewTenant` has nine nodes on one core, so no spreading can help it. It measures the routers' part.

| Build | Runs in which another tenant's request failed | Their slowest write in each run, s |
|---|---|---|
| Before | 1 of 2 | Not kept |
| With the changes to placement | 1 of 2 | 5.1, 20.9 |
| With the second link, and overload by late writes | 1 of 6 | 5.5, 5.6, 13.3, 5.0, 5.8, 4.5 |
| With the slow start too | 0 of 4 | 3.6, 2.7, 4.7, 3.9 |
| The same, with the host much busier | 0 of 3 | 7.5, 4.5, 4.9 |

A write fails at 8 s, so the margin is thin.

### It is still open

The test's mark was removed on those seven runs, and that was wrong. It later failed in the gate, and in three of three runs beside other tests.
Ten builds then ran it twice each, side by side on three cores each. Twelve of the twenty runs failed, with one to six of about 1,000 writes. Those were both runs of 975d1fd5, both of the newest build, and eight of the sixteen between.
So no commit brought it back: it shows whenever the host is a little slower. The test has its mark of 0.7.1 again, and its workload is unchanged. Letting small tenants' writes pass a large one's on the links to replicas [did not end it](pacing-with-a-floor.md#beside-a-very-large-new-tenant).

### All tenants at once

```sh
stemma bench fleet full-start --nodes 12 --cpus 8-10 --tls --sticky --series 2400000 --tenants 600 --live 160000 --queries 160 --days 0 --calm 2s --hold 60s --verify 0.005
```

This is the scene that [collapsed for good](benchmarks-for-healing.md#what-went-wrong) on 24 nodes and four cores. On twelve nodes and three cores, **neither build collapsed,** so it is not shown that this is cured.

| Rows a second | Build | Writes served; prompt after | Queries served; prompt after | Moves |
|---|---|---|---|---|
| 100,000 | 0.7.1 | All; 4 s | All; at once | 54 |
| | New | All; 15 s | 99.95%; 16 s | 30 |
| 160,000 | 0.7.1 | 99.5%; 20 s | 87%; 54 s | 28 |
| | New | 99.0%; 30 s | 94%; 34 s | 10 |

The new build's writes were worse in both. It spreads the largest tenant while the cores are still full, which is the likely cause.

### After all nodes were killed

`stemma bench backlog --restart --cpus 8-10 --agents 2000 --tenants 20 --rows 300 --outage 15s` ran once on each build, to see what the sooner refusals cost.
The new one caught up in 12.6 s at 77% of its capacity, with 507 refusals. 0.7.1 took 15.2 s at 70%, with 805.

## Wrong guesses

- **That the moves were slow because each cost a flush.** Probably most of them were needless.
- **That control's test for congestion would stop moves on a starved fleet.** It goes by the least of recent round trips, and cuts went on among nine nodes on one core. A congested fleet now makes fewer moves, but only a planner's test shows that.
- **That the large tenant's steady queue hurt the others.** It was its first second's requests.

## Not done

- Nothing here has run on more than 24 real nodes, or after a power cut of more than six. A node that has just started takes five seconds to name a tenant, and none is cut while half of the nodes are swamped.
- The first three nodes still spend about half a minute on the series that they took in the first seconds. The tenant's queries fail meanwhile, since they need those rows.
- A flood of queries alone names no tenant.
- Seats are balanced by rows. In the calm of the twelve nodes, the busiest used 1.5 times the mean CPU. A seat's queries are read from one member of three, and sticky clients load nodes that no move can relieve, so rates by shard would explain only part of that.
