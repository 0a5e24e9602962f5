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

With the planted bug "cache: a late row changes no step", the history checker reported 60 violations in a run of 10 seconds.

## Whole answers

At first only the parts that replicas evaluate were cached. A join's refresh then decoded 160,000 points and spent 57% in the engine, to give a few thousand.

| Option | Why not |
|---|---|
| Remember the engine's result by a hash of its operands | It could not be stale, but the operands would still be fetched and decoded. Not built. |
| Reuse an answer only for the very same range | It misses whenever the newest step changes. Not built. |
| Cache only whole answers | Three quantiles of one histogram would each read its rows. Not built. |
| **Treat the expression as one more plan, above its operands'** | Built. Its keys are those of all its selectors, and its window spans all of theirs, so the same check finds its stale steps. |

Selections now report what they have read through their context, so an answer covers only the writes that all of its operands cover. An answer with a note is not kept, since nothing says which steps
raised it. It leaves an empty entry, so that the next query goes straight to the operands. A step must not depend on the query's range, which rules out `@`, `start()`, `end()` and `range()`. It also rules out
`topk(time(), vector(1))`, whose parameter the engine takes at the first step alone.

Milliseconds for a refresh over 30 and 88 days, on the same rows, in one run each. The machine's load moved such figures by a third, and some by far more.

| | `sum by (rate)` | A join | A subquery | A name regex |
|---|---|---|---|---|
| Before | 20, 26 | 137, 192 | 22, 30 | 60, 92 |
| The check asks two members and one keeper of a shelf, not all | 11, 14 | 113, 167 | 12, 17 | 100, 201 |
| And whole answers are kept | 7.9, 11 | 9.2, 14 | 6.8, 10 | 41, 48 |
| And those of name regexes; a poll gathers time bounds only where it needs them. On other rows | 5.6, 7.7 | 6.8, 8.8 | 5.9, 6.6 | 6.7, 11 |

What is left is about eleven calls, for a metric on four or five shards. VictoriaMetrics answers a cached subquery in 1.2 to 3.4 ms, and checks nothing.

**What failed.** Coding and comparing months of extents was about a third of the profile. So 1160234f sent a digest of the closed days, and a member that agreed left them out. A subquery over 88 days then took
6.6, 5.4 and 4.9 ms, against 4.6, 6.0 and 6.4 without. A gain may hide in that noise, but it added a case to vouching, and a83ddc46 removed it.

## At a thousand series

The first run with 100 pods found a panel that was never cached: 1,500 ms a refresh. Its operand was held to the limit at 24 bytes a point, though it is stored at 9. It now takes 230 ms, against the peer's 196.
In that run `sum by (rate)` averaged 104 ms, which would fit one full miss in twelve. The cause was not found. The benchmark now prints each refresh, and the next run had no miss.

That run was late in the hour, and the peer gave five of the answers in 0.7 to 2.3 ms. Four of Stemma's were 4 to 7 times that. The second was early in the hour, and the peer took 38 to 84 ms for all of those but the subquery.
Stemma then reads the newest step at each refresh, for 16 ms or more in place of 5, because a write's time is known only to 15 minutes. Exact bounds for recent writes would end that, and were not tried.

## What the benchmark got wrong

- It read the servers' clocks as the reply came. The kernel adds a running thread's time only at a tick or a switch, so either store could be undercounted. It now waits 5 ms.
  The peer's cached subquery over 30 days was 0.7 to 0.9 ms before, and 1.2 to 1.4 after, on a busier machine.
- The rule came straight after each round's write, and could be charged for the third replicas' commits. It now waits. A rule again fell from 0.11 to 0.14 of its first run to 0.06 to 0.08,
  but only from 34 to 43 ms to 28 to 35: its first run was slower on the busier machine.
