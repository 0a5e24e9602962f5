# Four hundred nodes on fifteen machines

## Problem

The target is 400 nodes taking 3 M rows/s of 45 M series from 12,000 tenants, one of which has a third of everything, with 3,000
queries/s. It was not reached. This page records how far each attempt got.

The rig was 15 virtual machines with 100 cores in all, 4 nodes to a core, mutual TLS, and a tunnelled network that took about a
sixth of the CPU under load. Two more machines sent the load. Each attempt ran once.

| Attempt | What happened | Cause | Change |
|---|---|---|---|
| 1. Full load on a new cluster | The large tenant's three nodes stalled. 798 shards were split and none moved. | The disks had under 10% free, so no node took seats. The rig's fault, but nothing said so. | Another disk. |
| 2. 1.2 M rows/s after a warm-up | Every machine saturated, and stayed so. 6,600 moves began, 1,700 were abandoned, and 1,545 stand-ins were seated for nodes that were only slow. | Each timeout cost a TLS handshake: 53% of CPU. | [Shared connections](peer-transport.md), and [a window on moves](placement.md). |
| 3. 300,000 rows/s, all of new series | The three hot nodes grew to 8 to 10 GB and stopped answering, with 259 shards each. 7,300 moves went to other nodes. | The balancer waited 50 s before trusting rates, and a move needs live members. | A swamped node is relieved first, and at once. |
| 4. 200,000 rows/s of 3 M series | The tenant spread over the fleet in about a minute. No request failed in the last 110 s that were looked at. | | |
| 5. From there, 3 M rows/s | 400,000 rows/s were saved. The cluster converged unaided once the load stopped. | The rig saturated, with a flat profile. 600,000 rows/s saturated it too. | Slow peers keep their connections, and the hedge budget always holds. |
| 6. 200,000 rows/s, a zone cut off for two minutes, four crashes | No wrong answer in 66,000 checked queries. The small tenants had 99.98% of writes served, and the half with the large tenant 96.4%. Converged 96 s after the heal, about 7 s after the load ended. | Moves back ran at about 50 a second, and control changed leader twice. | None yet. |

## What limits it

**A large tenant's request fans out.** Its shards are cut by the hash of the metric name, and an agent's request has rows of every
metric. Once the tenant has over a hundred shards, a request of 2,000 rows becomes that many writes of a few rows, each with up
to three calls and three fsyncs. The request is as slow as the slowest of them, and fails if any does. This is reasoned from the
shard counts and from the two halves of the load behaving so differently; the pieces were not counted.

Coalescing does not help, because one router sees only a couple of such requests a second. Things to try next:

- Let a write of a few rows wait some milliseconds for others to the same coordinator.
- Keep one tenant's shards on a subset of the nodes that grows with its rate, so that its pieces share calls.
- Move stand-ins' seats back in one transaction for each node, instead of through the window.

With 24 nodes and load in proportion (180,000 rows/s and 180 queries/s), the same code used 3.1 cores and served every request
with a p99 of 30 ms.

## Wrong guesses

- That the cost per row measured on three nodes and one shard would carry over. It is the cost per *write* that matters in a fleet.
- That one machine would show the problems of 400 nodes. Without TLS a reconnect is nearly free.
- That 2.2 GB processes beside the control processes were the control processes. They were the hot nodes.
