# Bundles, and a tenant that was cut too finely

**Problem.** Each request of the largest tenant has rows for all its shards. [24 dense nodes](dense-fleet.md) saved half as many rows a CPU-second as three did, and 102 saved 120,000, against a target of 200,000.
Below 32 shards each piece was a write of its own: by the model, 260 a second on each of the 24. Above that, [relays](relays.md) merged them, but spelled every row out twice.

## What 102 nodes showed

These are ten-second profiles of seven nodes of 975d1fd5, in the calm, and counters of all the nodes. A node used a core, took 58 requests a second, coordinated 114 writes and made 247 commits.

| Finding | Size |
|---|---|
| The largest tenant had been cut into 130 shards in its first six seconds, against a mean node that had almost no load yet. The planner means it to have about 26, and nothing joined them again | 22 relay calls for each request |
| A relayed row is spelled, decoded, spelled again and looked up by its labels | 13% of the profile, or 2.8 µs a row |
| A relay interned its own shard's series one at a time | 2.9% of those 13 |
| No system call was [quiet](fewer-wake-ups.md). One late write turned that off for 10 s, and a second task at work for 100 ms | Not seen by `pprof` |
| Calls, with the scheduler | About 27%, or 0.4 ms each |

The roofline is the rows alone: parsing, three logs and three heads were about a fifth of that profile.

## Bundles

A coordinator that gets 80 thin pieces a second for one cell makes one write of those that come within 4 ms, or within 20 ms when writes are slow. It says so in its receipts.
Routers then pool the tenant's requests until their wall clocks reach a multiple of 40 ms, or of 80 ms from 32 shards on. So a router calls each shard once a tick, and a zone's calls come together.
No promise rests on the clocks: wrong ones make smaller bundles. The pool is the relays' own, and a bundle is an ordinary write, so no rule of [who may vouch](who-may-vouch.md) changed.

A router with 32 rows a tick for each shard no longer uses relays. At the target's 42,000 rows a second, that is up to about 100 shards. The bound comes from the profile above, and no run has tested it.

Two clusters ran side by side on an idle 32-core machine, each on 13 cores, in three alternating runs of 1097e5cf and bea206c5. The second build has quiet calls too.
The command was `stemma bench fleet cost --sticky --calm 30s --hold 20s --queries 30 --node-flag=--cores=4 --node-flag=--memory-bytes=2GiB`. Every checked row was right.

| | Thousands of rows a CPU-second | p99, ms: the largest tenant's writes | Others' writes |
|---|---|---|---|
| `--nodes 24 --live 1800000 --series 6000000`, before | 252, 226, 253 | 20,658, 29, 19 | 20,547, 15, 10 |
| After | 317, 392, 387 | 60, 53, 54 | 18, 12, 11 |
| `--nodes 36 --tenants 1 --live 1500000 --series 4500000`, before, through relays | 46, 101, 95 | Seconds | |
| After, without relays | 98, 107, 158 | Seconds | |

The host withheld a fifth of the CPU in the first run of the earlier build. **The second case did not fit its cores with either build,** which saved 81 to 100% of the rows on offer after that run. So it shows only that pools are no dearer than relays at about 45 shards.
**The largest tenant pays with latency:** its p99 is now the tick and a write.

## Each change by itself

These ran on four cores of a very busy machine.

| Change | Before | After |
|---|---|---|
| Bundles and pools: 12 nodes, one tenant, 400 requests a second of 500 rows. One run each | 3.07 cores; 41,000 writes and 15,600 commits | 1.61 cores; 9,100 and 7,200 |
| Quiet calls, forced off and on: three nodes, 980 requests a second. Two runs each | 1.88 and 1.92 cores | 1.43 and 1.65 |
| Joining a tenant's pieces, in the planner alone, on 102, 201 and 399 nodes | 112, 153 and 213 pieces | 71, 100 and 142, in 332, 537 and 1,477 steps |
| A relay interns in chunks; a batch's definitions grow their buffer once; cutting remembers the last shard | 2.9%, 2.5% in a lost zone, and 0.7% of the fleet's profiles | Not measured |

Quiet calls now go by the load alone, unless more tasks want a processor than there are.

## What lost, and wrong guesses

- **Holding pieces only at the coordinator,** for a whole tick. Not built. It saves writes but no calls, and every call would look late to the hedges and the health checks.
- **One threshold for a crowd.** Pooling lowers the very rate that began it, so a crowd lasts down to half of that.
- **Telling only other routers.** A router that is a member of every shard never heard, and in the simulator a shard took 97 writes where under 37 were due.
- **Counting a tenant's pieces over all its shards.** A lone sender then made a crowd on a node with five of them.
- **Joining any two light pieces of a tenant.** The plans never ended: balance parted pairs as fast as they were gathered, and halved what had been joined. Pairs are now left alone by balance, and only a tenant with twice the pieces that it needs is joined.
  That stops well above the ideal, and takes minutes of moves. The first cut is still too fine when one tenant starts alone.
- **That bundles of a fixed 4 ms would do.** With 27 nodes on four full cores, a tick's calls straggled, and a shard took about three times the writes that were due. The longer wait for slow writes was not measured alone.
- **Sharing a pool's failures by shard,** as relays had. A request with rows of a purged day then failed the others of its tick. They are now shared by cell.
- **That the study was right that batching across requests finds no company.** That is so for a link, and for light nodes. A dense fleet's coordinator gets hundreds of pieces a second.

A sender that waits for each answer gets one request through in a tick, so a few such senders of a large tenant are slower than before.

## Small requests

`perf` of `stemma bench ingest small-requests`, as shares of the servers' CPU. The scheduler's includes the load generator's.

| `net/http`, outside the handler | The handler | Commits | Calls, both ends | Scheduler and its monitor | Index |
|---|---|---|---|---|---|
| 12% | 24% | 17% | 22% | 15% | 6% |

Allocation is 7% of it, maps 5%, and contexts and timers 5%, with no one caller over 0.8%. One processor in place of five saved 3%, and two lost 9%, in one run each.
The target needs a quarter of all CPU to go. [Pacing commits](cheaper-calls.md) gave 5%, and thirty senders leave little to share. **Nothing was built for this case.**
In three alternating runs at `--scale 0.4`, on four busy cores that the load shared, f018b79c saved 193, 163 and 186 thousand rows a CPU-second, and 7b095f3e saved 195, 191 and 195.

## A threshold alert

`stemma bench rules` reports the mean of five kinds of rule, of which two record rows and one keeps an alert pending. Under half of its profile is queries. The rest is those writes, their pledges and notes, and scheduling.
So the 0.4 to 0.5 ms that it gave is not the cost of a threshold. `--thresholds` adds alerts on one series each, so that two runs give theirs.
With 35 of them, the upstream engine and its parser took about 12% of the profile, the scan 18%, the shard's logic 10% and polls on the wire 3%. Allocation, spread over all of those, took 15%. Nothing was changed.

| `--calm-only --tenants 600 --interval 3s --hold 9s`, on those cores | µs for an evaluation, in three alternating runs |
|---|---|
| The five usual rules | 882, 861, 1,119 |
| With `--thresholds 15` | 401, 407, 436 |
| So, for each added alert | 241, 255, 208 |

That is about the target of 0.25 ms, but it is a new measure and not a gain. It leaves the group's shared poll to the other rules.

## The light fleet

`stemma bench fleet cost` was not measured again on an idle machine, so [its earlier figures](fewer-wake-ups.md) stand. Its coordinators get about ten pieces a second for a shard, and so make no bundles.
One attempt on the busy machine overloaded its cores, with p99s of seconds: f018b79c saved 47,000 rows a CPU-second, and 7b095f3e 58,000, or 57,000 with round robin.
