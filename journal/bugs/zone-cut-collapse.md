# A cluster that carried its load in a calm never recovered from a zone's outage

**Found by** an independent test of overload. It is the [collapse of a thousand nodes](../zone-cut-at-load.md#a-thousand-nodes-and-a-long-outage) at a smaller size.

**How it shows.** 126 small nodes and control share two cores under a light load, and a zone is cut off for a minute. Ten minutes after its return the cores were full and the cluster had not converged.
On a slower host the same cluster did not even form in 216 s, with no load but a client that polled status.

**Cause.** Profiles showed nothing but waking and system calls, so every call between processes was counted by its method. A calm has about 1,000 a second, and the cores can carry 2,000 to 4,000.
Each of these made more calls once calls were late:

| Loop | Calls a second in the fleet |
|---|---|
| Control began a move for every shard at once. Its pacing went by the rate of rows, which was next to nothing. | |
| A call to a node that was cut off dialled twice, since the check of a silent connection did not wait for the first dial. | 1,900 dials |
| Each partner in the lost zone was surveyed again after 10 ms, then 20 and so on, though each try took 3 s. | 800 |
| A node that answered in over 15 ms was pinged at every tick, and all did. | Up to 16 for each node, where a calm has one |
| Routes were read twice a second. A read that timed out asked three peers. | Up to 8 for each node |
| A status of a troubled cluster has every node survey all its partners, and a polling client asked for the next at once. | Up to 3,000 |

Control gets no more of a full machine than any node, which was 2 to 3% of a core where it needs 6%. So its heartbeats timed out, nodes asked their peers in its place, and moves were abandoned.

**Fix.** Moves clock themselves (`placement/rush.go`): as many go to or from stand-ins at once as have finished in about the last second, and 32 more. A quick fleet doubles that with each round.

Each node follows the time within which a third of its small calls are answered (`rpc/health.go`). A slow or silent minority does not move that. From 20 ms on it stretches pings, reads of routes,
retries, routine surveys and the patience with them, by up to eight times. A node that returns then does not connect to all others, and status rests between censuses.
Whatever the congestion, the partners in a silent zone are retried at about four a second in all, and a connection is checked only once it stands.

The timeout of a heartbeat is not stretched. A node that waited that long for a frozen control process would lose its seats.

**Cost.** While a cluster is congested, a zone's stand-ins take as long as the CPU needs: 263 of 1,008 shards had one after a minute here. Writes that miss a member over one cut link can wait 45 s for their third copy, and not 15.
A status can wait 5 s for its turn. While control is slow too, a node reports its count of commits every 4 s and not twice a second, so a rollback of its disk by less than that goes unseen.
Zones that are over 20 ms apart can count as congested all the time.

**Test.** The stories in `congestion_test.go`, two of which have planted bugs, and `TestACallToAPeerThatIsCutOffCostsOneDial`.

**Runs.** Each is one run, on a host whose calm took 75 to 88% of the two cores.

| Build | Formed after | Converged after the return |
|---|---|---|
| dc5bc7ff | Not in 216 s | |
| Pings and routes stretched, and at most 16 moves at once | 64 s | 108 s, with 52 stand-ins to undo |
| Moves clock themselves, and retries are spaced | 85 s | Not in 240 s, when it was stopped. All 386 seats were back. |
| Routine surveys, counts and status give way too | 38 s | 68 s, with no failed request |

A fixed 16 moves was only a trial, since 400 sound nodes would take minutes over a zone.
## More nodes

These are all the runs of `stemma bench fleet zone-cut --days 0` on five cores, with 20 rows a second, two tenants and 256 MiB for each node, under one cap of about 11.5 GiB. A thousand nodes on 32 cores are as dense as 156 here.

| Nodes | Data | Cut | Cores busy in the calm | MiB for each node: calm, cut, return | After the return |
|---|---|---|---|---|---|
| 156 | One disk | 2 min | 20% | 18, 28, 35 | Converged in 33 s. No request failed. |
| 258 | One disk | 1 min | 42% | 19, 24, over 40 | **Killed at the cap** after 50 s. |
| 246 | One disk | 50 s | 41% | 20, 29, over 42 | **Stopped near the cap** after 40 s. |
| 246, with `GOGC=100` | tmpfs | 50 s | 38% | 16, 23, 30 | Converged in 83 s. Half a percent of requests failed. |

Both that converged had every saved row once. The cores are full while seats move, at any size.

In the run of 258, links stopped 25,000 times though their probes were answered in 0.2 s, and control's etcd timed out, so no seat moved back. In the next, about eight threads of each node were in system calls, and its surveys waited for the log.
So commits were probably slow because hundreds of starved processes shared one file system's journal. Also, each node lets garbage grow within its own budget, and those budgets add up to five times the cap.
The last run changed both, so it does not show which matters.

[A thousand nodes](threads-grow-in-a-zones-outage.md) showed two more causes.
