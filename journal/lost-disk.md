# Timing a lost disk

The planner allows [73 to 76 disks' speed](shelves.md) at 400 nodes, and 12.7 at 60. [The manual](../docs/performance.md#a-lost-disk) has what was measured, and how.

To make a copy of 700 MB last half a minute, disks are capped at 280 kB/s. Everything that a node writes without pacing is then 500 times as slow as in life, and
that is what most of these runs found. The shelves themselves were copied at about the planned speed from the first run.

| Seen | Cause | Change |
|---|---|---|
| The wiped node hung, and was evicted | Each release of a shard wrote all that the node knew to its index again, and it made dozens | A release restates only the writes that it forgets |
| The same | Rows fetched from a log were committed all at once | They are paced |
| Nodes hung for 3 s just after the caps went on | A MiB of zeros ahead of the log | No more than the log takes in a second |
| Moves for balance began in the rebuild's last seconds | The wiped node had finished its shelves, and so looked free | No shelf moves by choice until 20 s after a rebuild |
| Receivers were evicted as slow, and their stand-ins copied more | The rebuild fills their disks | Slow syncs are excused in a rebuild |
| The first 5 s brought a seventh of the bytes | Each source had megabytes of calls queued, and answered none | Calls start at 64 KiB. On 60 nodes, 16 MB came in 5 s, where 8 had. |
| On 405 nodes, two nodes hung for 18 s, and evictions spread until the caps were lifted | A checkpoint of the index, 6 MB, is not paced | It waits for a repair to end, and for a lull in requests |
| Dozens hung at the next attempt | Checkpoints that a hand-over had put off fell due with the first write | **None.** The next runs flushed and compacted first. |
| 95% was copied in 34 s, and the rest took 22 s more | The wiped node hung on its index and was evicted, with seats unfilled. Balance had also given it seats back. | In a fleet of 150 or more it gives up every seat that has rows. **That gained nothing:** 40 disks' speed, against 44. |

## The plot's runs

The manual's plot is the last of three runs on 24 nodes, started with `--keep-log=1s --compact-interval=1h`. Status was polled twice a second. The victim was killed, started empty 5 s later, and capped again 0.2 s after that.

```sh
stemma bench load --seed 3 --tenants 200 --series 60000 --interval 2s --rate 30000 --duration 30s --verify 0    # spreads the largest tenant
stemma bench past fill --noise --days 30 --day-steps 4 --padding 12000 --series 3000 --tenants 200
stemma bench cap --disk-rate 2MB --cold DIR...    # after even disks, and a forced compact
stemma bench load --seed 2 --tenants 200 --series 18000 --request-rows 120 --noise --rate 6000 --interval 3s --queries 100 --duration 75s --calm 25s --timeline live.csv
```

| Run | What went wrong |
|---|---|
| First, with less data and caps of 1 MB/s | It gave no figure. `bytes_to_move` was 0 before the backfill's shelves had been dealt, so three nodes had 200 MB each and the victim 10. The calm's write p99 was 0.5 s. |
| Second | `bench past check` stopped at a series that the history had not sent. The first load had written to the same tenants before `--until`. The third run started it after that time, and passed. Twice, half a minute after the rebuild, status had up to 22 kB on two copies; that was not looked into. |

## Still open

This was the list at the time. The rebuild is now [dealt again while it runs](dealing-a-rebuild-again.md).

- **Balance handed seats to a wiped node** ([since fixed](bugs/balance-fills-a-refilling-node.md)). It began 60 such moves in the last run, and most timed out. A rebuild now resets the fleet's rest, but under so light a load the fleet counts as idle, and balance does not wait.
  Query p99 was 28 to 31 times the calm's in that run, and under 1.8 in the one before. The moves are the first suspect.
- In that run 5% had come after 7 s and 95% after 34, and the last 17 s went to a few receivers of seats. With 45 days stored, a seat is twice the share of a node that it is with 90.
- **The checkpoint should be paced**, and written beside the edits. On a real disk it takes a tenth of a second, but any disk that is slow for a while can start the same spiral.
- A stand-in does not fetch a shard's earlier rows. So when a wiped node is evicted, its seats' open days stay on two copies until it gets them back.
  With three sources at a twentieth of their speed, 98% was copied in 44 s, and the last 5 MB had not come after 90. That was before the last change above, and is the likely cause.
- Calls for blocks still time out after 10 s on busy sources, and are made again.
- Write p99 is 3 to 9 times the calm's. At these caps the smallest piece, 16 KiB, is 58 ms of the disk, and each receiver must fill its disk once to learn its speed.
- On 60 nodes the zone copies at 10 to 15 disks' speed once it is going. The first seconds and the last receiver bring a 25 s run down to under 8.

## A check that failed

On the first fleet, two samples of `bench past check` reported a wrong answer. The load that spread the shards had been dated before the history's end, and one of the two named a series that only that load has.
The other message was cut short, and the fleet was gone before it was read. On the second fleet the load was dated later, and six samples of 282,000 rows passed after the rebuild.

## Not measured

A forgotten node was not timed, nor were old queries at this build. Spreading by day was not built, and a home has only [its one run](shelves.md#a-home). The harms of placement are checked by the planners' tests and two stories, not on a running cluster.
