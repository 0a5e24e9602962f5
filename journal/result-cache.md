# A result cache that is never stale

**Problem.** A 30-day panel of 1,000 series cost 2.6 CPU-seconds at every refresh, where VictoriaMetrics' repeat cost 0.06. Other stores' caches go by age:
they assume that old rows no longer change. Stemma promises that an answer has every saved row, so it cannot.

Figures are from `stemma bench dashboards --pods 20`: six nodes on three cores of a busy machine, in milliseconds of all nodes' CPU.

## Where it lives

| Option | Why not |
|---|---|
| On the replica, for each page | A page ends wherever its work runs out, so the next query's pages have other keys. Three replicas would each start cold. Not built. |
| On the node that is asked | Behind a load balancer of 400 nodes it would hardly ever hit. Not built. |
| Forward the query to a home node | That needs limits, cancellation and hedging a second time. Not built. |
| **A home node only stores it** | Built. The asker gets the result, checks it with its own poll, computes the rest and puts it back. A home that is away costs a miss. |

The home is one of the members of the selector's first shard. A miss claims the key there, so identical queries on any node wait for one, and then check
its result like any other. That is how they are shared only if they are owed the same rows.

## What makes a step valid

A result records the writes that it covers, and the earliest time that retention allowed. The writes that are owed now and not covered are
placed in time by the members' 15-minute bounds, and only the steps that those touch are read again. A write spans its shard, so another tenant's late row
costs a few steps too.

Two things were less obvious:

- **What is covered is what was read, not what was owed.** A poll may hear of a write that only one member has, while the read's own poll does not. If that write is saved later, a result
  that claimed it would lack it for good. So the pages' extents are collected (`TestAResultDoesNotCoverAWriteThatItHasNotRead`).
- **A hole must show**, although the cached answer is still right. Otherwise one panel would work and its neighbour be refused. So the keepers are asked what they hold, which costs a call to each.

## Long rules

`increase(x[30d])` moves its window at each evaluation, so no step recurs. The window is cut into at most 64 fixed chunks and two ends. A chunk's summary of a series is its
first and last row, their count, and the value before each reset. The resets are kept one by one, since their sum would round otherwise than the engine's. A sum of fractions is used only if its error bound shows that any order
rounds alike. A mean of fractions cannot be summarized, because the engine divides the two halves of its compensated sum separately.

## Results

| `sum by (handler) (rate(...))` | 30 days | 88 days |
|---|---|---|
| A refresh with no cache | 414 | 1,166 |
| With the cache, polling for the time bounds of every day | 17 | 33 |
| Asking for them only on days with new writes, in two runs | 18, 7 | 21, 9 |
| VictoriaMetrics 1.151, one process | 6 to 9 | 8 to 11 |

The time bounds were half of the profile at 88 days. What is left of a simple panel is a few calls: one for the result, and
for each shard a poll of members and keepers and another for today's bounds. Why the two runs differ so much is not known. Over all eleven panels, Prometheus's engine takes 38% of the refreshes.

Only the parts that replicas evaluate are cached, so the engine computes a join or an outer subquery again each time. A join's refresh spent 57% there, and a subquery's costs 10 to 20 times
the peer's, which caches its outer result. Caching whole expressions would need the stale steps of all operands together, and was not tried.

With the planted bug "cache: a late row changes no step", the history checker reported 60 violations in a run of 10 seconds.
