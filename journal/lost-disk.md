# Timing a lost disk

The planner allows [73 to 76 disks' speed](shelves.md) at 400 nodes, and 12.7 at 60. [The manual](../docs/performance.md#a-lost-disk) has what was measured, and how.

To make a copy of 700 MB last half a minute, disks are capped at 280 kB/s. Everything that a node writes without pacing is then 500 times as slow as in life, and
that is what most of these runs found. The shelves themselves were copied at about the planned speed from the first run.

| Seen | Cause | Change |
|---|---|---|
| The wiped node hung, and was evicted | Each release of a shard wrote all that the node knew to its index again, and it made dozens | A release restates only the writes that it forgets |
| The same | Rows fetched from a log were committed all at once | They are paced |
| Nodes hung for 3 s just after the caps went on | A MiB of zeros ahead of the log | No more than the log takes in a second |
| Moves for balance began in the rebuild's last seconds | The wiped node had finished its shelves, and so looked free | Nothing moves by choice until 20 s after a rebuild |
| Receivers were evicted as slow, and their stand-ins copied more | The rebuild fills their disks | Slow syncs are excused in a rebuild |
| The first 5 s brought a seventh of the bytes | Each source had megabytes of calls queued, and answered none | Calls start at 64 KiB. On 60 nodes, 16 MB came in 5 s, where 8 had. |
| On 405 nodes, two nodes hung for 18 s, and evictions spread until the caps were lifted | A checkpoint of the index, 6 MB, is not paced | It waits for a repair to end, and for a lull in requests |
| Dozens hung at the next attempt | Checkpoints that a hand-over had put off fell due with the first write | **None.** The next runs flushed and compacted first. |
| 95% was copied in 34 s, and the rest took 22 s more | The wiped node hung on its index and was evicted, with seats unfilled. Balance had also given it seats back. | In a fleet of 150 or more it gives up every seat that has rows |

## Still open

- **The checkpoint should be paced**, and written beside the edits. On a real disk it takes a tenth of a second, but any disk that is slow for a while can start the same spiral.
- A stand-in does not fetch a shard's earlier rows. So when a wiped node is evicted, its seats' open days stay on two copies until it gets them back.
  With three sources at a twentieth of their speed, 98% was copied in 44 s, and the last 5 MB had not come after 90. That was before the last change above, and is the likely cause.
- Calls for blocks still time out after 10 s on busy sources, and are made again.
- Write p99 is 3 to 9 times the calm's. At these caps the smallest piece, 16 KiB, is 58 ms of the disk, and each receiver must fill its disk once to learn its speed.
- On 60 nodes the zone copies at 10 to 15 disks' speed once it is going. The first seconds and the last receiver bring a 25 s run down to under 8.

## Not measured

Spreading by day was not built, and a home has only [its one run](shelves.md#a-home). The harms of placement are checked by the planners' tests and two stories, not on a running cluster.
