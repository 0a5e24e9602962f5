# Placement

**Problem.** Seats must spread by bytes and by rate, move little when nodes join, and give each node many partners. Hashing shards
to nodes knows nothing of size or rate, and records are needed for epochs anyway. So a pure planner reads the whole fleet and
returns steps.

The first planner moved 1.03 times the ideal bytes on made-up shards. On real nodes, growing from 24 to 30, it moved 1.68 times
and left the fullest node at 1.62 times the mean; at 100 nodes it never came to rest. Writing its input to a file every five
seconds, and replaying that, found the causes below.

## Its input was wrong

| Was | Why it failed | Is |
|---|---|---|
| Control smoothed the rates that members reported for the last two seconds | A sample was held for a time unlike the one it covered, a new member reported zero, both halves of a split got half, and a failover forgot it all. Three patches (a second average, a warm-up, a reset after slumps) each fixed one symptom. | Each node counts rows by the second. A triangle over two minutes is exact for scrapes 15, 30 or 60 s apart, and forgets a backlog completely. |
| A part's bytes were shared among shards by key range | A tenant is 2^-32 of the keys, so the pieces of a large one weighed nothing and their neighbours everything. | By the part's blocks. |
| A released shard's share of a part stayed on the disk | A node did not get lighter by giving the shard away. | Compaction trims such parts. |
| The place to cut came from the last two seconds' rows | That is whichever tenant had just written. | 64 marks from a sample of the last 30 s. |

## Its shards were wrong

With true numbers the fullest of 100 nodes still had 2.65 times the mean. Two shards had 14 MB each where the mean node had 7.5:
they held the large tenant's one metric of real floats. They were ordinary by rate, and no shard under 256 MiB was split by size.
That floor keeps the first tenant of a large fleet from being cut as if it were the last, so it now applies only until many
shards hold rows.

Every piece of a tenant is one more write for each of its requests. Halving down to a ninth of a node gave a tenant with a third
of all rows at least as many shards as there are nodes. Now cuts between tenants, which cost nothing, still go to a ninth, and a
tenant is cut only above 40% of a node, up to 16 ways at once. With made-up tenants on 399 nodes, pieces of a third gave it 128
shards. With costly metrics and today's limits it has 198.

Seats have since stopped balancing bytes, and lost their episodes: see [Where shelves go](shelves.md#seats).

## Growth

These replay the 866 shards of a real 100-node fleet, with 20 to 30 nodes added. Each row includes those above it, unless it lost.

| Choice | Bytes moved ÷ ideal | Furthest node from the mean |
|---|---|---|
| The best gain for each byte copied | 1.28 to 1.70 | 13 to 17% |
| The best gain for the larger of bytes and rate | 1.14 to 1.28 | 12 to 15% |
| Lost: and a penalty for overshooting the mean | 1.15 to 1.29 | 13 to 17% |
| Lost: no trades of one shard for another, only splits | 0.94 to 0.95 | 24 to 32% |
| Tenants cut above 40% of a node instead of 50%, and a wider band | 1.02 to 1.09 | 12 to 14% |

The first row looks obviously right. But pieces with many rows and few bytes are then the cheapest, so newcomers fill up with
them, and large pieces of the opposite kind must be shuffled among the old nodes to make up for it. The last row's price is that a
quarter more nodes halves many of the large tenant's pieces.

On real nodes, `stemma bench fleet grow` then took 100 to 125 with 1.02 times the ideal bytes and no failed request. The fullest
node had 1.13 times the mean, and the busiest 1.16.

Five later runs on 8-core machines were less tidy. Bytes moved stayed within 1.16 times the ideal, but one run's busiest node had
1.26 times the mean, which was not traced. Two never had a quiet minute. In the one that was looked at, copying was over within two
minutes, and then a shard was split two or three times a minute, mostly for its size. More nodes lower the limit, so many shards
lie near it, and probably cross it one by one as they grow. A split copies nothing, but shards did not then [join again](joining-shards.md).

## Coming to rest

A planner without memory has no hysteresis. "Start at 15%, stop at 7%" held only within one plan, so nodes were left just inside
the line, and a ripple of 2% moved a seat every half minute. Crossing the line now starts a one-minute episode, in which every
node is brought well inside it. A split also needs the two-minute rate to bear out the 30-second one, since each wobble across
the limit is for good.

A wrong guess from before: a move had to shrink a node's worst dimension by a set amount. A node that was short of both bytes and
rate then refused every shard that helped only one. The test is its distance from the mean.

## A zone comes back

On 400 starved nodes, seats went back at 50 a second through a window of 256 moves. A trickle makes each node store its records,
beat and survey its partners once for each shard, so the window now admits a whole zone. It still halves when moves time out.

| `bench fleet partition --tls` | Window of 256 | At once |
|---|---|---|
| 201 nodes on 8 shared cores: the last move back begins after | 21 s | 11 s |
| The same: converged after; CPU until then | 25.7 and 25.2 s; 190 and 170 s | 20.8 s; 121 s |
| 400 nodes on 32 idle cores: converged after | 12.0, 18.0 and 17.5 s | 21.1, 12.8 and 19.0 s |
| The same: CPU of the whole run | 968 to 1,059 s | 898 to 967 s |
| The same: p99 of writes | 1.5 to 2.1 s | 2.3 to 2.5 s |

The first two rows are single runs on a busy machine, of builds that differ in more than this. So it helps where CPU is short,
and not where it is not: on the idle machine every seat was back within 12 s either way, and the rest was waiting for a last
want or move. It costs latency, since every shard is without a spare member at once. The profile is flat: 14% in TLS handshakes,
10% in asking for surveys, half of that for status and release.

- At first 1,200 of 1,600 moves were abandoned, for members that were only late to beat. A rush of moves now allows them 1.5 s.
- Skipping the surveys that a change to another node's seat causes took them from 5.8% of the CPU to 3.8%. It was dropped when a
  member stayed without a write for over ten seconds, but that also happened without it.
- The likely cause: a member that refuses a write of an old epoch surveys its coordinator at once, is told that the write is still
  on its way, and waits for the 15 s timer. It now asks again a second later. The simulated story of verify under moves failed on
  4 seeds of 60 before, and on none after. The table is from before this.

On 400 nodes at 3 M rows/s, at once was too fast. Each mass move took the fleet from 55 cores to 124 for about
20 s, in handshakes and in series sent and indexed afresh, and 20 to 30% of the large tenant's requests were shed meanwhile. So
these moves are now paced by their shares of the seats and the rate, in proportion to how large and busy the fleet is. The price
is that the last shard of a lost zone waits 13 s longer for its stand-in, which is why the busiest go first. With 102 nodes
and 255,000 rows/s on a busy machine, one run without the pace served 99.86% of writes with a p99 of 2.6 s, and converged in 9 s.
Two with it served 99.88% and 100%, with 2.0 and 0.4 s, and converged in 22 s.

## Replacing a node

A dead node's 938 MB were copied at 1,400 MB/s under a throttle of 503. Each stand-in's share had been computed while nobody
was filling, so each began at the whole rate. With the 53 MB of the first measurement, this could not have shown. Now that
the shares count the steps just planned, 1,037 MB take 2.5 s: 409 MB/s, from ten suppliers. Both runs were on a tmpfs.

## Why moves are paced as they are in 0.7.0

- A large tenant is cut into few pieces, because each piece makes one more write of every request. Above 50 nodes the pieces grow with the square root of the fleet, so a tenant with a third of all rows has about 80 shards on 400 nodes.
- Balancing waits until the rates over 30 s and over two minutes agree within a fifth. Otherwise it would chase a backlog.
- A whole zone gets its stand-ins over 15 s, the busiest shards first, since moving them together stalls requests.
- A node that comes back empty keeps only as many seats as make up its share of the rebuild, so that it does not finish last.
