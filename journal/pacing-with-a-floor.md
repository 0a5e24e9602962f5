# Pacing a large tenant on a crowded router

## The problem

On [102 dense nodes](the-target.md), the largest tenant's writes failed in a zone's cut while the survivors used half of their cores. In a later run, whose machines were not starved, up to 5% failed in ten seconds,
and the errors said that the tenant was "sending more than its share of this node can take". Stacks of single routers had 70 requests at the door, four waiting for a pace, and two asleep in one.

A [heavy tenant's write](fair-shares.md) held one of a few places while it parsed, gave way and slept off the estimate of its replicas' work. That estimate was four times the wall time of its parsing.
A router that stand-ins, scans or its host had crowded thus paced the tenant far below its usual rate. In the scene below, routing was a tenth of the CPU of a router that refused about half of those requests.

## The scene

```sh
stemma bench fleet zone-cut --nodes 12 --cpus 8-12 --sticky --series 4000000 --tenants 200 --live 330000 --queries 20 --days 0 --before 1 \
  --node-flag=--cores=2 --node-flag=--memory-bytes=2GiB
```

The driver was patched to give the largest tenant three quarters of the series, and to cut about a minute after the start. From the cut on, one node of each other zone shared one core with the other, and was stopped for most of every 20 ms.
The other survivors used about 0.3 of a core. Each figure is one run, of the largest tenant's 5,000 writes in the first 40 s. Other work ran on the machine's other cores.

| Build | Failed, with the two running for 16% of the time | For 11% |
|---|---|---|
| Before | 622 | Not run |
| A clock in place of the places, and parsing counted for at most 1 µs a row and 4 ns a byte | 0 | Not run |
| The same with 3 µs, a refund, and giving way after each wait | Not run | 220 |
| **A clock, the whole estimate, and a floor** | 0, and 0 in the first 20 s of another | 140 |

At 11% the two cannot do their work, and control evicted one.

## Why a floor

The wall time is also what protects others: it slows a flood just when the collector runs. `bench fair` ran on three nodes of two cores, which its load shared. Each figure is one run of 10 s.

| Build | `series`: the others' write p99, ms | `burst`: the customer's million rows a second |
|---|---|---|
| Before | 23, 26, 24, 34, 24 | 2.2, 2.6 |
| The clock, with the cap of 1 µs | 56 | 1.3 |
| And a refund for a slice that is saved sooner than its estimate | 58, 67 | 2.7, 2.5 |
| The cap of 3 µs | 74, 38 | Not run |
| And giving way after each wait | 41, 65, with a calm p99 of 5 ms and not 3 | Not run |
| **The floor, with the changes further below** | 48, 87 | 2.1 |

The estimate now has no cap. A second clock goes by rows and bytes alone, and a slice waits only for the earlier of the two. A flood that is above that floor can be held below it for half a second.
A usual load is always below it, waits for nothing, and does not give way while it parses. The floor is about 30,000 rows a second for each core, which is twice what a router of the target gets in a cut.

**That was meant to keep what the others had, and did not.** Beside `series` their writes' p99 is 11 to 23 times the calm, from 7 to 11. The likely cause is that a flood now parses while its earlier slices are saved, and on a lent processor. That was not tested.

## Beside a very large new tenant

`TestKnownOthersAreServedBesideAVeryLargeNewTenant` passed on a quiet host, with the old build too. So ten busy loops shared the nodes' one core, which left each node 7% of it. Three runs went side by side.
Nearly half of the nodes' CPU then served HTTP, mostly the flood's refused requests. In the run whose errors were read, the others' writes timed out on one set of three members, from the flood's third second on.

| Build | The others' failed writes, of about 1,050, in each run | Later, on a busier host |
|---|---|---|
| Before | 6 | 58, 15, 73 |
| The floor | 4, 1, 1, 12 | |
| And calls are not given up at 3 s while the fleet is congested | 0, 10 | |
| The floor, and a refusal then waits up to 7 s | 2 | |
| Both | 0, 0, 1, 5, 0 | |
| And light tenants' writes do not give way, and shipments of under 16 KiB need no turn | 0, 0, 11, 1, 1, 0 | |
| Those last two with only the floor | | 38, 26, 23, 25, 15, 28 |
| **All, and others' writes pass a heavy tenant's on the links to replicas** | | 24, 0, 0, 0, 0, 3, 0, 17, 15 |

Runs of one build differ more than neighbouring rows do, so only the sum of the changes is shown to help. **The issue stays open.** Of the last nine runs two passed, since in three more a small tenant's query failed.

The longer calls and the waiting refusals (ffdd3c0a) were then taken out. A sender is meant to hear of a refusal within a second, and they did not end the issue. So the release is nearest to the row with 15 to 38 failures.

## Beside a backfill of decades

With all of the above, `TestKnownOthersAreServedBesideAndAfterABackfillOfDecades` failed once: three small writes met the replicas' memory guard. Its large tenant sends three rows a day for 7,000 days.
Each day begins a head and a part on three replicas, and counted for 0.2 ms, like a write to an open head. So neither clock held the backfill back, and memory ran short. It had run short before the clock too, but the others waited less.

Three nodes and the load shared four cores, on a busy machine. Each figure is one run. No small tenant's request failed in these.

| Build | The others' write p99, ms | Times that memory became tight | The backfill's rows saved |
|---|---|---|---|
| Before the clock | 832, 1,357 | 5 in the second | 231,000 in the second, which lasted 17 s longer |
| All of the above | 3,597, and 6,218 in the run that failed | Not counted | Not counted |
| With no floor for such writes | 3,504 | 7 | 189,000 |
| With no passing on the links to replicas | 3,755 | 7 | 210,000 |
| **Each day of a request beyond eight counts for 1 ms more, on both clocks** | 287 to 369 in nine runs | 0 | 189,000 in the three that counted them |
| The same on three cores | 554 | 0 | 189,000 |

A router of two cores now sends such a tenant's days at about 830 a second, if other tenants are present. The charge is for each day and not each cell, so that it adds at most a quarter of a second to a span's 8 s.
It misses a backfill whose requests have eight days or fewer, and a request that is pooled, since that is cut later.

## Wrong guesses

- **That the floor let the backfill through.** It was no better without one. The estimate itself was too low.
- **That relays refused the rows.** At these rates routers pool, and few rows pass through a relay.
- **That a saved write waited for its third copy.** It waits for its coordinator and the first peer. Series are created as a shipment is decoded, before the log, and that was not changed.

## Not done

- In three of nine runs of the scene, the tenant's first three members filled their heads before their first flush had ended. Writes were then refused for 20 s or more, beginning before any node was slowed.
  Those nodes spent a third of their CPU on label files, and a flush keeps its head until its label file is written. The old build ran this size only once, and did not fill them.
- A router remembers only the last two nodes that were outrun, and does not hedge while it finds the cluster slow. With several slow coordinators in a zone, it may keep using them.
- A new series costs what it did. Decoding, with the interning, was 17% of the real fleet's profiles in the cut.
