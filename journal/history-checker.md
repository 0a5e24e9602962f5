# A history checker with bounds, and relays for partitions

## The problem

The simulator never runs HTTP, PromQL, the transport, etcd or a real file system, and it sees the cluster from inside. Something had to
judge real processes from outside.

## How to judge an answer

| Option | |
|---|---|
| A linearizability search | Too strong: a failed write may show in one answer and not the next. Not built. |
| Compare with the benchmark's ledger | It shares its rows and its engine with the code under test. Not built. |
| Bounds: rows saved before the query began, and rows sent before it ended | Chosen. Rows only grow, so two passes decide everything. With positive integer values the bounds carry over to counts and sums, exactly. |

## How to partition

Firewall rules need root. A relay before each port needs nothing, but must learn who is calling: on loopback all have one address,
and TLS hides the frames. It asks the kernel for the socket's inode, and finds the process that has it open. One scan of all
descriptors for each connection took a whole core once a starved cluster began to reconnect, so waiting connections now share a scan.

## Can it fail?

Three bugs were compiled into the nodes, for runs of 40 s on four nodes with seed 1.

| Bug | At first | After damaging a share of all parts, and wiping the node that heals before the proof |
|---|---|---|
| A head claims min-to-max ids | 1,237 short answers, 78 short exports at the end, and `verify` | Not run again |
| A query ignores coverage | Missed | 1 short answer |
| `converged` ignores wants | Missed | 33 holes in the proof |

Eight damaged files among hundreds were seldom read, and a few seconds of missed writes were fetched before the stand-ins had left.

## What it found

A scrub asked of a node that had not yet registered rewrote its damaged index and deleted a damaged log segment, before control
had marked it. The node then never started. The checker asks for a scrub straight after a restart, which the simulator did not.

## Wrong guesses

Both came from a drain that had just been undone.

- That `converged` must be false while any node is down. A node with no shards is no member. The check now counts seats.
- That a converged shard has one member in each zone. For some seconds it may not, and the proof then wiped all three.

## Rules

The checks of rules were tried on a build whose takeovers forget their alerts. With one group, a run of a minute passed it. With eight groups and three nodes, a run of 40 s named the promise.
That trial was by hand. The package's test doctors a record in each way that the checks cover.
