# Limits for the whole cluster

**Problem.** Each node counted what it received. Behind a load balancer a cap of 5,000 series admitted 17,855. A restarted node filled its
empty set with a flood, and then refused series that had been there all along.

## Where to count

| Option | |
|---|---|
| Every receiving node keeps the series that it has seen, and they share counts | Round robin gives every node every series. Not built |
| Members count in their heads | A refusal comes after the labels were interned and sent, and three members must agree on it. Not built |
| Nodes get an allowance, and report later | To stay within 5% of 500,000 series, each of 400 nodes may have 62, which is less than one request. Not built |
| One counter for each tenant, asked once for each write | Exact. Receiving nodes keep nothing for a series. It costs a round trip. Built |

The counter stores nothing. The saved rows already say which series are established, so it reads them back with an ordinary query. The settings
are rows too, and not control's records: they get replication, repair and backups for free, and a rebuild of control need not know of them.

## What failed

The test has 12 nodes behind the shipped nginx, a cap of 5,000, a flood, and three kills of the counter.

| Version | Active series at the end |
|---|---|
| Callers pass over a node whose last call failed | 9,250 and 6,250. The likely cause is that some went back to the restarted counter while others kept to its stand-in |
| A stand-in forwards to the first member if it can reach it, and a growing set is read again | 5,000, 5,600 and 5,000 |
| A node that fails at once is always tried | 12,800 and 13,000. Each failed forward voided the stand-in's reading, so that writes ran out of patience |
| Only a forward that succeeds voids it | 5,000 in each of seven runs |
- A write held its turn at the processors while it waited for the counter. Once the count took turns too, a heavy tenant's write could hold the only one until its patience ran out, and the flood then got in.
  The test on 12 nodes admitted up to 7,050 series for a cap of 5,000, in 5 runs of 38. A write now gives up its turn for that wait, and 20 runs of 20 admitted exactly 5,000.
- Before an upgrade is finished each node counts alone. The one that then became the counter could trust its own reading for ten more seconds, and refuse series that another had admitted. It now reads again.

## Costs

Three nodes and the client shared two cores of a busy machine, so these are leads. Each run sent 2,000 requests of 500 rows, one at a time, over 50,000 series.

| Tenant | p50, ms | p99, ms | CPU of the three nodes, s |
|---|---|---|---|
| No limits | 0.97, 1.17, 1.14, 1.17 | 6.7, 7.4, 6.3, 6.0 | 2.9, 2.8, 2.8, 2.9 |
| Both limits | 1.24, 1.62, 1.35, 1.51 | 8.1, 7.3, 6.2, 7.3 | 3.5, 3.9, 3.3, 3.7 |

With a million series, `BenchmarkJudge` gives 38 bytes for each and 142 ns to check one, in one run. Only one node has that set, where three store the series.

Reading back a million series takes longer than a write waits. At first each write that gave up voided the reading under way, so such a tenant was never counted.
The write now tells the counter what it admits. A counter whose readings are slow also renews them in the
background from nine tenths of the limit on. A cache of recent verdicts on the receiving node could save the round trip in a small cluster, and was not tried.

In one run after that fix, a tenant of a million series had a limit of 1,020,000. One sender offered 1.9 million more, and the counter was killed halfway.
The tenant ended with exactly its limit, and no write of established series was refused.
