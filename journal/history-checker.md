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

## Deleted series, heals and more faults

Release 0.8 added deletions of series, shipped logs, parked writes, early rebuilds, machines and shedding, and no record reached any of them. All additions are behind flags, so that the gate's seed keeps its faults.

**Deletions break the bounds,** since rows no longer only grow. One client that makes one request at a time would be simple to judge, but never races a write with a deletion, and that race is the hard part of the feature.
So three clients overlap, and each attempt at a write is compared with each deletion that covers its row. A row is due if some saved attempt can be hidden by none, and forbidden if every attempt must be hidden by one.
A write with no reply never ends, because a frozen node may take it up later. A failed deletion may hide writes until its repetition succeeds, as the manual says.

**The check of rules' gaps could hardly fail.** Once it counted, no run without rests had a single slot left to check. Shorter excuses for all runs might have failed the gate by chance, so a run now rests on request.

**Heals are counted from two sources.** Parked rows have a gauge. Shipments have no metric, and control's counters end with a process that the run kills, so those are counted in the logs. If a line's words change, the report says `NONE`.

**Power** is cut by ext4's shutdown call, without a flush of its journal. The first version mounted the same image again, and got the dead file system back, because another mount namespace still had it. It now mounts a copy.

**Loss** is imitated in the relays, since dropping packets needs root. A read of up to 64 KiB counts as one packet and no window shrinks, so bulk transfers suffer less than they would.

**Wrong clocks are left to the simulator.** Go reads the clock without libc, and a time namespace shifts only the monotonic clocks, so real processes would need a hook.

Each run had four cores of a busy machine.

| Seed, and flags of `bench history` | What it exercised | Result |
|---|---|---|
| 11, `--commands --tls --nodes 5`, 70 s at 1,500 rows/s | 16 deletions, 9 undos, 1 purge, 23 limits; 19,451 hidden and 775 resent rows in exports | Held |
| 12, `--heals --commands`, 120 s at 10,000 | 4 shipments, 18 parkings, 2 early rebuilds, 19 deletions | Held |
| 13, `--volumes --lossy --rest 10s --nodes 4`, 100 s at 20,000 | A power cut, a lossy link, 49 slots with no excuse | Held |
| 14, `--volumes --nodes 3`, 30 s at 3,000 | The power of all nodes cut | Held |
| The same, on a build whose commits do not sync | | Failed as it should, with missing parts and a doubt |
| 15, `--nodes 12 --machine-disks 2 --heals`, 100 s at 1,500 | | Did not converge; see below |
| The same, once a wiped node kept its seal | A machine rebooted and one replaced; 11 parkings, 3 early rebuilds, no shipment | Held |
| 16, `--overload 64 --commands --nodes 4 --min-served 0.3`, 40 s | No 429 | Held |
| 17, `--overload 256 --commands --nodes 4 --node-flag=--cores=1`, 25 s | 2,386 replies of 429 | Failed: 98.95% served; see below |
| The same with `--timeout 30s` | 620 replies of 429 | Held |
| 18, `--commands --heals --lossy --rest 10s --tls`, 60 s at 10,000 | 20 shipments, 1 early rebuild, 29 deletions, 54 slots with no excuse; no lossy link was drawn | Held |

Both unplanned failures were the checker's.

- Seed 15 wiped one node and took its seal while another rebooted. That makes a doubt by rule 14, as documented. The pairing was always possible, and passes only if the first node recovers in time.
  Runs with the new faults now leave that seal. Seed 1 has such a pairing in its twentieth episode on five nodes.
- In seed 17, queries of the flooded tenant queued for up to the documented 10 s, which was also the client's timeout. In the half minute that was examined, no other tenant's query failed.

## Slots and shipped logs in the gate

The gate's records checked no slot, and seldom shipped a log, since a source needs 100,000 unflushed rows for that. Their seeds, loads and faults are unchanged by what follows.

- **Every run now rests after its last episode.** Waiting out the longest excuse would have taken over a minute. But a wait for senders is one gap, so it ends with a group's next slot. A rest is then the takeover's 10 s, one slot and 4 s, about 12 s more than the audit took before.
- **`--repair-ship-rows`** makes the threshold a flag, and the main record sets it to 200. A larger load would not fit beside the race detector. That record fails if it ships nothing.
- **The record on S3 has four cores again.** It was given eight after it failed on 429s, whose cause [has been removed](lending-and-shedding.md). That frees more core-seconds than the two rests take.

With the race detector, the main record checked 38 slots and shipped 52 logs. Three runs on S3 with four cores checked 30 to 40 slots, and took 109 to 120 s, against 83 s with eight cores and no rest.

## The last proof was unsound on S3

The proof by wiping put back the nodes' directories between its three rounds, and not their buckets. So the first round deleted parts that the later ones needed, and those passed only if the refill had made the same rows into parts again.
One run with TLS, S3 and `--heals`, of seed 706429, ended in a hole for that reason: the bucket's log shows the checker deleting the part that the hole names.

The buckets are now copied with the directories, and the surviving zone's are put back for each round. That is stricter too, since a later round can no longer draw on parts that an earlier one refilled.
`TestANodeOnS3IsPutBackWithItsBucket` checks the copy.
