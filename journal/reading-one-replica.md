# Reading one replica, vouched for by two

**Problem.** A saved write is on two of three replicas, so any one may lack it and not know. A query must not be short, and
should not cost three times the reading.

All figures are from three nodes with the reference workload, on a 32-core AMD EPYC machine that other jobs kept about 80% busy.
Wall times were noisy, so the table gives the CPU time of all three nodes for one query. The rivals were small patches on 317d671,
and were not kept. The first two rows run on the upstream engine, and the others with [evaluation on the replica](pushdown.md).

| | One series | 969 series | 51,000 series |
|---|---|---|---|
| Read all three and merge | 6.0 ms | 204 ms | 9.2 s |
| Read one, ask all three what they know | 2.1 ms | 97 ms | 4.8 s |
| The same, evaluated on the replica (built) | 2.0 ms | 36 ms | 0.95 s |
| Ask only one other member | 1.7 ms | 37 ms | 0.96 s |
| Ask nobody, which can be silently short | 1.0 ms | 34 ms | 1.0 s |

Vouching doubles the cost of the smallest query and is lost in the noise of any other. Asking the third member at once costs about a
tenth more than asking two. It buys two things: a member that has just frozen delays nobody, and a write in flight that only one
member knows is dropped from what must be covered without another round trip. A member that is already suspect is left out.

## Reading ahead

A member nearly always holds all that the others know, so it starts its own scan while it asks them (d2296f3). In two alternating runs
the median for one series fell from 1.34 to 1.03 ms and from 1.09 to 0.87 ms. The query `1`, which reads nothing, took 0.36 to 0.51 ms
in the same runs, so the machine's own cost of a request is about half of that.

## Two calls for a shard

In a fleet nearly every shard of a query is remote, and a large tenant's metric spans a dozen or more. Cost there is by the call.

| Option | Calls | |
|---|---|---|
| Ask all three, then read one | 4 | A member that has just frozen delays nobody. Kept at first for a selection of one shard, such as most alerts, and [then replaced](small-queries.md) |
| Ask one, and at the same time have another answer and read what it knows | 2 | One round trip. Not built: a write in flight that only the first knows would waste the read, and busy shards nearly always have one |
| Ask one, then have another answer and read what both know | 2 | Built, for selections of several shards. Two round trips, as before. A frozen member costs up to 10 ms until it is suspect |

## A page is a remainder

Paging, hedging and filling gaps are one loop. Each page says up to which key it reaches and which extent it read. What is still wanted
below that key is asked of another holder, and what is above it is the next page. No replica keeps a cursor or a pin between pages,
so a merge, a move or a restart in the middle of an export needs no code of its own.

Pages are cut by key and span all days. Cutting by day would have been simpler, but a series is then never whole in one place, and
neither `rate` nor an ordered export could use a page by itself.

## Wrong guesses

- **Hedging after a fixed time.** The first version asked a second replica after 500 ms. A large page takes that long on a small
  machine, so every large query would have run twice. Now the reader pings the replica while it waits, and hedges when the pings stop.
- **Giving up when no call is under way.** A question timed out after 2 s, which left none under way, and the poll took that for a
  plain failure and ended. With one member down, a single lost message refused a query. It showed on a real cluster as a refusal
  after 2.09 s where 3 s was expected.
- **Trusting the engine's sample limit.** `count_over_time(vector(1)[100y:1ms])` killed a node. The engine allocates counters for every
  step of a subquery before it counts a sample. Nesting 32,000 parentheses took 3.7 s to parse, and formatting 8,000 nested sums did
  not finish in a minute. Hence the limits on steps and operators.
- **That counter reset hints could be worked out from the rows in range.** Seven cases of the upstream corpus failed, because the first
  histogram in range had no predecessor. Replicas now send one earlier row of each histogram series.
