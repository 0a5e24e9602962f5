# Relays for a large tenant's writes

## Problem

[Four hundred nodes](fleet-at-400.md) saved 6,000 rows a CPU-second, where three saved 570,000. A tenant with a third of all rows has
shards in proportion to the fleet, and each of its requests has rows for all of them. Requests and shards both grow, so
each node's writes grow with the fleet while its rows stay the same.

All figures are from one idle 32-core virtual machine with mutual TLS. Each node has `--cores 2` and is sent 7,500 rows and 7.5
queries a second, by `stemma bench load --sticky`. They are per node and second, over 12 s, from one run each at ca20f51.

| Nodes | | Writes coordinated | Commits | Shards read for queries | CPU, ms |
|---|---|---|---|---|---|
| 25 | Direct | 16 | 42 | 10 | 77 |
| 25 | Relays | 9 | 26 | 9 | 65 |
| 100 | Direct | 62 | 130 | 19 | 193 |
| 100 | Relays | 13 | 37 | 20 | 126 |
| 200 | Relays | 14 | 33 | 30 | 124 |

A write costs over a millisecond here, for three calls and nearly three fsyncs, and most of that is waking threads. It would take
some 800 rows to cost as much again. Before [placement](placement.md) gave such a tenant fewer shards, 25 nodes coordinated 45 writes.

With wider spans, a tick of 80 ms, cheaper calls and other work on rows and queries (13c86fa), 25 nodes coordinated 7.7 writes for
48 ms, and 100 nodes 10.1 for 58 ms. Those are one run each, on a machine that other jobs were using.

## Options

| Option | Outcome |
|---|---|
| Linger at the router | Not built. A router sees one such request in 800 ms. |
| Linger at the coordinator | Not built. It saves commits, but at 400 nodes each node would still make 166 forwarding calls a second. |
| Send whole requests to a few gathering nodes | Not built. Each would carry hundreds of thousands of rows a second. |
| Relays that remember labels, like any link (4379090) | Replaced. At 400 nodes a relay's dozen shards have 1.4 M series, four times the node's own, and they share one bound on memory. |
| Relays that pass on bytes encoded for the coordinator | Not built. The router would have to choose coordinators without hearing from them, and a slow one would send every router direct. |
| Relays that are sent every row's labels (ca20f51) | Won. Spelling and reading them is about 4% of CPU, at any size of fleet. A relay has no state, so changing it is free. |

A relay is an ordinary router with a pool in front, so hedging, stale records and splits needed no new code, and no rule of
[who may vouch](who-may-vouch.md) is touched. A router that reaches no relay writes direct. One whose relays answer
that a shard is stalled asks them again: at first it went direct then too, as did every other router at the same moment.

The price is latency: write p99 at 25 nodes went from 8 to 58 ms with a tick of 50 ms. Three nodes never split a tenant, and so never relay.

## Memory

A router's window bounds only its own rows, and all routers share a relay. A request now says how much its rows will take, and the relay finds room before it decodes them.
A router that finds all three relays full waits, as for a stalled shard: relays fill together, so going direct would swamp the shards.

## Cheaper calls

| Change | Share of a fleet node's CPU before it |
|---|---|
| Goroutines are reused, so their stacks need not grow (e32a3f2) | 6% |
| The envelope is written by hand (7f06697) | About 4% |
| Keep-alive probes after ten minutes, not 15 s | Not measured; two packets for each end of each idle connection |

Go's monitor thread wakes at every system call of a mostly idle process, and was 15% of CPU in `perf`, which `pprof` does not show.
A timer slack of 1 ms (`TimerSlackNSec` under systemd) took 25 nodes from 65 to 58 ms. It is not set, since it delays every timer
and saves nothing that matters on a node with cores of its own.

## What still grows

A query for one metric of the large tenant must hear from two members of every shard that the metric has, because the key hashes
all labels and a selector cannot rule out further ones. That is two calls a shard, and the shards grow with the fleet.
Gathering queries at relays would merge few: at 400 nodes a shard gets about a hundred a second, and nobody would wait 80 ms for them.

## Wrong guesses

- **That spans had to stay put across splits.** They were first cut at keys chosen by hash, since a new relay had to learn a million
  series. Without labels at the relay, even runs do.
- **That a hedged write's time says how long writes take.** Each hedge lengthened the delay before the next, and a lost zone took
  the slowest request to 800 ms in the simulator. Timing only the attempt that won holds it to 400.
- **That shard records in every message were a main cost.** All of CBOR was 12%, and waking threads far more.
