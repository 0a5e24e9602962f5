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
| A node that gets only part of its cores never counted as overloaded, and so shed no query. | Noted in [lending and shedding](lending-and-shedding.md). | A late write counts too, if tasks have been queuing for a core. |

## Options

| Option | Verdict |
|---|---|
| Measure the load on offer, at the members or the routers | Not built. Nobody sees it: routers hold rows back, and senders wait for their answers or send the same rows again. |
| Cut and reseat in one step | Not built. It needs a new rule of replication, and three moves take under a second once the members have time for them. |
| Cut by the number of nodes that could help | Chosen. It may overshoot, so it stops at the number of shards that a tenant with a third of all rows would have. Measured rates take over from there. |

In a planner's model where a node has room for one mean node's rate, a tenant of 45 times that ends on 408 nodes in PIECES. No other tenant's seat moves.

## Runs

Each line is one run on a busy machine. No answer was wrong, and no other tenant's request failed. The counts of moves include about 20 that spread the other tenants before the event.

RUNS
