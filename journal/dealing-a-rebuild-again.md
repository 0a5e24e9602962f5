# Dealing a rebuild again, and saying how far it has come

A lost disk's shelves were dealt once, by size. [On 405 nodes](lost-disk.md) the middle of the copy ran at 69 disks' speed and the whole at 40, because the slowest
of 133 receivers set the time. Status could not say how long it would take, since it left out every row that had three copies: a drain of 87 s said "ETA 2s" throughout.

Both need one figure, which is what each keeper has left. Holders now send the size of each day with their answers, to a keeper that may have something to copy.

## The planner, at 400 nodes and 5 TB

`go test ./internal/control/shelving -run '^$' -bench AModel -benchtime 1x -v` runs the real planner against a fluid model. Receivers give 75% of a disk of 150 MB/s,
sources 80%, and the start takes 5 s. The model has no seats. These are disks' speeds for the median of five lost nodes, and the slowest. The receivers alone would allow 100.

| | Dealt once | Dealt again | Moved again afterwards |
|---|---|---|---|
| Equal disks | 81 (79) | 85 (83) | 0.22 of a disk |
| Speeds vary by 10%, here and below | 64 (63) | 82 (76) | 0.16 |
| One receiver at a third | 42 (37) | 83 (77) | 0.17 |
| One source at a twentieth | 45 (43) | 45 (42) | 0.04 |

The limit is now the pair of sources that has the lost node's largest set. Only more sets would raise it, and they raise [the risk](../docs/durability.md) from machines lost together.

The first version relieved any receiver that could be made a tenth quicker. It was as fast, but dealt 300 to 410 shelves again, and left 0.6 to 0.8 of a disk to be moved afterwards.
A receiver whose sources are slow looks slow itself. So control now first works out when the rebuild can end at best, by the zone and by the busiest sources, and leaves alone whoever will be done by then.

Giving work only to receivers that are idle was not built. A receiver at a third would by then have two thirds of its two shelves left, which adds a third to the time.

## Real processes

These are single runs of 30 nodes on four cores of a busy machine. Each node had 56 to 59 MB in 30 days of padded labels, caps were 400 kB/s, and the load was 1,000 rows and 20 queries a second.
They used the commands [for many machines](../docs/benchmarks.md#on-many-machines), whose clock starts up to a second early. The roofline is 6 disks' speed. The release was not run on this layout,
and the changes within one row were not timed apart.

| Step | Disks' speed | Fetched ÷ lost | ETA's error: median, worst |
|---|---|---|---|
| Dealing again, with 3 s of small parts under way | 3.7 | 1.33 | 62%, 95% |
| Other moves pause; 2 s under way; no moves of work that has begun; a slow node is tried again | 4.8 | 1.09 | 36%, 87% |
| The same, with one receiver at a third (roofline 5.6) | 4.4 | 1.09 | 38%, 66% |
| A tiny batch no longer makes its source look fast | 5.0 | 1.05 | 33%, 66% |
| The budget's pieces of 4 KiB; planned repairs count as healing; the ETA allows 2 s for the end | 4.6 | 1.07 | 18%, 31% |
| Tried and dropped: no limit on the writes of a slow disk that is healing | 4.8 | 1.05 | 23%, 47% |
| The node stays dead, so nine disks receive and not ten | 3.3 | 1.23 | 49%, 82% |
| The same once its seats are not paused, with uneven caps and one receiver at a third (roofline 5.6) | 4.0 | 1.04 | 14%, 25% |

- **A slow disk had its whole share under way.** Sixteen batches with four calls each are 15 s of such a disk, so nothing could be taken from it. The small parts under way are now bounded by time.
- **Dealing again made its own competition.** A second receiver began at once to take over what the first had copied, from the same sources. Moves now pause while a rebuild is getting on.
- **The pause then held up a dead node's seats,** whose open days counted as a move although they had two copies. Before the pause they would have come at the throttle.
- **One node was slow for its first seconds, lost all its work, and stayed idle.** An idle node's speed now doubles every 10 s, until it is tried again.
- **Sources overtook each other at the start.** A batch of 2 kB was credited with 128 kB for its call, so its source seemed many times as fast as a busy one. The reads that were cancelled had used the disks.
- Without a limit on a healing node's writes, other tenants' write p99 was 153 ms, against 94.

## The benchmark's own case

This and the next section are as they stood then. It was slower, and [the causes have since been found](rebuild-on-slow-disks.md).

**It has not shown a gain.** One run finished, of `bench recover lost-disk --size 0.5 --series 4000 --skip-proof`, on the same four busy cores. It rebuilt 53 MB in 43 s. That is 3.1 disks' speed
and 51% of the roofline, where 0.6.0 had 67% at the full 6,000 series on 32 idle cores. The ETA's error was 46% at the median and 70% at worst. Small tenants' write p99 was 659 ms against 37, and queries' 1,216 against 397.

The live load alone took 47% of the caps, where the roofline allows it a third, and the disks wrote 1.4 times the lost bytes. That explains the miss, but not whether this build is slower there than 0.6.0.
Smaller batches do mean more edits of the index. **Run the two in turn on an idle machine before trusting either figure.** Two attempts on a 32-core machine, each with three clusters at once and a host short of CPU,
timed out before the fault. In the second, this build took 157 s to write the history, and 0.6.0 took 102. That was [noise](cost-per-row.md#backfill).

A run of 60 nodes did end with the proof by wiping, of 10.7 M rows. It was of f16fad78, before these changes, with `--size 1 --series 1800 --days 30 --live 2000`, which is only 4 MB on a node.
With these changes, the 30 nodes above passed it after eight lost disks.

## Still open

- Clients' p99 is far above twice the calm's. In the worst ten seconds, small tenants' writes took 84 to 110 ms against 12 to 19, and queries 69 to 127 ms against 4 to 8.
  A cap is enforced about every 100 ms, which fits the writes. But the nodes also shared four cores with the load and two pollers of status, so the cause is not settled.
- The first second or two, and the last three, are still lost. That is a sixth of these runs, and would be 1% of 5 TB.
- Near its end a drain exceeded the throttle, because a receiver with under a quarter of a shelf left was not counted. That is fixed, but balancing's ETA still covers only the moves that are planned.
