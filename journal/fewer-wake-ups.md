# Fewer wake-ups, shared shipments and cheaper first meetings

**Problem.** With uneven tenants, TLS and queries, f018b79c saves about 100,000 rows a CPU-second. CPU that rows do not need is slack that a heal could use.
**One of four targets is about met, one is met in two runs of three, and two are missed.**

Five clusters of `stemma bench fleet cost --hold 20s --verify 0.002` ran side by side on an idle 32-core machine, each with four cores and two more for its load.
They shared a disk, and changed cores between rounds. The two builds of `bench ingest small-requests` also ran side by side, on four cores each. Figures are thousands of rows a CPU-second.

| Case | f018b79c | Now | Ratio | Target |
|---|---|---|---|---|
| `--sticky` | 91, 102, 94 | 142, 163, 151 | 1.57, 1.60, 1.62 | 1.6 |
| `--sticky --queries 10` | 124, 142, 130 | 204, 273, 270 | 1.64, 1.92, 2.09 | 2 |
| Round robin, and its ratio to sticky | Not run | 122, 132, 137 | 0.86, 0.81, 0.91 | 0.85 |
| `small-requests` | 180, 173, 173 | 193, 200, 191 | 1.07, 1.16, 1.10 | 1.5 |

| p99, ms | The largest tenant's writes | Others' writes | Queries |
|---|---|---|---|
| f018b79c, sticky | 40, 17, 31 | 11, 8.3, 28 | 17, 9.0, 18 |
| Now | 13, 9.9, 10 | 5.9, 5.6, 5.9 | 7.7, 6.7, 7.4 |
| f018b79c, few queries | 15, 12, 12 | 6.2, 4.8, 8.6 | 14, 7.3, 12 |
| Now | 11, 8.0, 6.9 | 6.1, 5.1, 5.5 | 23, 7.1, 7.0 |

A p99 of few queries is the second or third slowest of 200. Every request was served, and every checked row was right.

## The roofline

`perf` put 10% of the old build in Go's monitor thread, 12% in the scheduler and 4% in waking threads. The monitor made 190,000 of one node's 265,000 thread switches.
Rows, with their heads, took under a tenth: about 1 µs for three copies, or a million a CPU-second. The kernel's part of sockets and commits took 13%, or 1.3 µs a row.
So with this many calls and commits, a node that did nothing else would save about 430,000 without queries. The rest is spread thinly, and runs on cold caches: no other step of a write has over 3%.

## Waking fewer threads

| Change | Why | By itself |
|---|---|---|
| One processor under 0.4 of a core, and all again after 3 ms of unbroken work (`sched/width.go`) | With no idle processor, a hand-off between tasks wakes no thread | Waking went from 4.2% of the profile to 0.2% |
| Sockets and the seal are used without telling the scheduler. A thread that needs no processor makes each commit's write, fsync and sync point (`sys/quiet`) | Any ordinary call wakes the monitor, which then polls through the whole fsync | The monitor went from 10.4% to 3.4% of a smaller whole |
| Shipments and receipts are coded by hand | Reflection | 2.4% of the old profile went to about 0.6% |
| The index of heads rests for 500 ms while no series is new | It listed every head ten times a second | 6.1% to 2.8%, with few queries |
| A call's time limit is a timer, and not a task | Each call woke a second task twice | Under 1% |

These are shares of profiles on a busy machine. One round of whole runs gave 99 with the first three changes, 92 without quiet calls and 68 for f018b79c. It was a fresh machine's first, with p99s of seconds in its first minute, so it is only a hint.

| Option that lost | Why |
|---|---|
| A longer sleep for the monitor, by timer slack | It needs a privilege. Inherited through a second `exec`, it would reach every thread |
| A raw `pwrite` or `fsync` on a task's own thread | A hung disk would stop the collector, and so the node |
| Linux's AIO for the fsync | Not built. It moves the work to kernel threads, which only hides it from the figure |
| Widths between one and all | Built and removed. A busy node changed width ten times a second, and the study had found no gain from two processors against five |
| Quiet calls at any load | `small-requests` gave 189 against 197 on four cores, and 192 against 183 on 32. Each is one run |
| Reading the processors' clock at every message | It cost 1.1%. Every eighth message now does |

Work that never calls `sched.Pulse` can hold a narrowed node's one processor for up to 250 ms, until the next tick wakes the monitor. Queries, parsing, background work and peers' messages all call it.
Go also puts off a change of width until a collection has ended.
A flood of new series, under the race detector on a crowded host, ran out of time with one node waiting like that. Its CPU time had been low only because other programs had the cores.
So a node now stays wide while it collects more often than every 3 s, or has other tasks at work when it is judged. That came after the runs above.

That left a trap: a node that was already narrow, and got under half a core, stayed narrow however late it was. One thread gets less of a crowded host than several.
An import of 26,000 new series ran under the race detector beside 24 busy loops on two cores. Both replicas showed one processor at every look until it failed.
So a write that takes over 250 ms now widens a node for 10 s. Widening after two looks in a row that found tasks waiting was tried first, and changed nothing that could be seen.
**That does not save the import.** Beside 22 loops on three cores it failed with this change, without it, and on the build before narrowing, and the replicas stayed narrow even with it.
So they probably had no late write. A heavy tenant's batch is sent in slices, at a pace that goes by how long it took to parse, and all of them must be saved within 8 s. That rule is 0.7.1's, and is not changed.

## Twins

A link already sends what is queued in one call, and a log commits it together. What was lacking was two pieces on the same three nodes, and a sender that let the second piece queue before it ran.
So in fleets of up to 50 nodes, neighbouring pieces of a tenant now move for balance in pairs. They stay two shards, with a stand-in each.

| The planner alone, with a tenant of a third | 24 nodes | 36 | 48 |
|---|---|---|---|
| The tenant's sets of three nodes: before; with twins | 9; 6 | 13; 8 | 16; 8 |
| The furthest node from the mean | 11%; 9% | 14%; 14% | 8%; 11% |
| The fewest seats on a node | 8; 8 | 6; 6 | 5; 7 |
| Steps to settle | 90; 119 | 110; 139 | 137; 185 |
| Bytes moved by a tenfold spike of that tenant | 0.66%; 0.79% | 0.39%; 0.86% | 0.28%; 1.12% |

That table is of the first version. **The gain in whole runs was not measured alone.** By arithmetic it is up to a sixth, and it depends on how the tenant happens to be cut.
Pieces that have parted are not brought together again, so a cluster that is upgraded gains only as its tenants are cut further.

- **Threes** would save a third of all calls, but leave a node three shards and a spike three times the effect. They were not built.
- **At 99 nodes** twins raised the bytes that a spike moves from 1.9% to over 3%. Pieces are larger there already, so large fleets have no twins.
- **The first version never acted on a real cluster.** It told a tenant's pieces by their quantiles, and they are moved 0.2 s after the cut, before they have any. The second paired nothing during a surge, which is when tenants are cut.
- **A tenant with all the load** had more pairs than nodes could take, and left its first nodes swamped. Pairs are now capped by the size of a zone.

## A router's first meeting

`BenchmarkRowPath/round-robin`, in ns a row, one run each on a busy machine:

| | Parsing | Encoding |
|---|---|---|
| Before | 934 | 262 |
| One pass checks plain labels; a chunk's series share their memory and one lock; edits compare words | 661 | 161 |
| And one look-up in place of three, with no early end of a chunk at a known series | 408 | 151 |

Round robin now costs 0.7 to 1.4 µs a row more than sticky, against about 3.4. Decoding the definitions at the coordinator still takes 290 ns.

The shipped nginx hashes writes by address and tenant. That alone would tie an agent to a node that answers 503 because it is cut off, so such a write goes once more, to the next node in turn.

## Wrong guesses, and what is left

- **That small requests would gain as much.** Their nodes are busy, and so neither narrowed nor quiet. `net/http` alone takes a fifth of their CPU, and no other item has a tenth.
- **The study's 299,000** had one large piece where twins have two, and a held third copy.
- Queries' messages still use reflection, which is 3% of the new profile. Pieces that have parted could be reunited.
