# Keepers on 405 nodes

The layout was model-checked, simulated and planned before it ran at size. This is what the first runs on 81 four-core machines found, five nodes on
each, with TLS, 12,000 tenants and one tenant with a third of the rows. **None of them gave the figure for a lost disk on capped disks.** They
found five faults that no smaller test had.

| Seen | Cause | Change |
|---|---|---|
| A node asked for 417 GB, and died. Another was killed at 7 GB. | A part's share of the sample was its bytes ÷ the node's, and the node's were read before its first flush. | Both come from one snapshot. |
| A new tenant of 100,000 rows a second stopped all writes for over a minute. Its three nodes had 400 shards each, and 27,000 goroutines. | A shard was cut again and again before any piece had moved. Every message then brought a newer record, and took the view's write lock. Once the three seemed down, no seat could move. | A record is adopted once. No shard is cut while a member has 48 seats over the mean. |
| A backfill left 8,000 shelves on three nodes. | A shelf that was being filled could not move, and under a backfill all are. | An oversized set is dealt out even while it fills. |
| Every part that the scrub read was quarantined. | Its file is opened for direct reads, and the pacer called a method of the embedded ordinary file, which does not align them. The simulator's disk has no alignment. | The direct file has that method too. |
| With disks capped at 300 KB/s while merges ran, control made 100,000 moves of shelves in four minutes, and nothing was saved. | A write that hangs for 3 s makes a node failed, and a failed node lost its shelves at once. Their rebuilding hung the next disks. The limit of a tenth evicted only set how many at a time. | Disks that fail together are not rebuilt. |

The last four changes have unit or planner tests. The surge, the backfill of an unspread tenant and the cap have not been repeated on the fleet.

## Why the rebuild was not timed

The plan was a gigabyte on each node and small caps. A node aims at 250 shelves, and had 200 to 480. With 70 days that is 20,000 parts, of 20 KB at
the 400 MB that there was time to write. At that size a part costs a file, an index entry and a claim, and its bytes hardly matter: merging ran at some 50
parts a second on a node, and had not ended after five minutes. A cap low enough to make 75 disks take half a minute, 300 KB/s, is under what the
merges and a light live load need together.

At 5 TB the same 22,000 parts have 230 MB each, and none of this applies. To measure it small, the next run needs either ten days in place of ninety, or
5 GB on each node with caps of 2 MB/s, and merges that have ended before the caps go on.

The planner's own figure, from how evenly it deals the bytes, is [73 to 76 disks](shelves.md). That would be 5 TB in 7.5 minutes at 150 MB/s. It is an upper bound.

## A backfill costs too much

The fleet took 8 to 18 M rows a second of past days with its processors full, and fetched more than it stored. Keepers take late rows from the members' logs, by id,
as soon as they hear of them. So each row is logged six times and flushed six times, in heads that are cut by shard and by day. Logs reached 1 GB on a node.

For a steady backfill it would be cheaper to let the members flush first, and copy blocks. [That was done later](backfill.md), and so was [the timing](lost-disk.md).

## A zone cut off, with 90 days stored

One run, at 3053e74, at 3 M rows and 320 queries a second. [Later runs](zone-outage.md#on-414-nodes) followed a profile. The history was thin, 8 MB on a node.

| | a10462f, with 88 days | Now | Target |
|---|---|---|---|
| Converged after | 42 to 66 s | Over 69 s | 20 s: missed |
| The largest tenant's worst write p99 | 19 to 43 s | 9.7 s | 1 s: missed |
| Its writes that failed, in the worst ten seconds | 38% | 0.4% | 0.1%: missed |
| Others' worst write p99 ÷ calm | 50 to 100 | 21 to 53 | 5: missed |

No profile was taken. The seats were back after 37 s, and what remained was "lacks rows of past days" on a few nodes. One of those was on a machine
whose disk was slow all morning, and counted as down at that moment. The likely cause is the rule that gives a shelf with one keeper left another: while a zone is away, any
node that is quiet for 45 s sets it off. Look there first, and then at the returning zone's surveys.
