# Checkpoints of the index hung slow disks, and healthy nodes were evicted (R3, R19)

**Found by** [the benchmark of a lost disk](../lost-disk.md), on 405 nodes.

**How it showed.** Six real nodes with indexes of 5 to 7 MB, each on an ext4 volume of its own, were capped at 280 kB/s by `stemma bench cap` with a checkpoint due.
Three clients then wrote for 70 s.

| | Nodes `failed` | Evicted | Writes saved | Refused | p99 | Slowest |
|---|---|---|---|---|---|---|
| Before | 6 | 1 | 1,513 | 16 | 8.0 s | 8.0 s |
| Checkpoints in the background | 5 | 1 | 2,934 | 0 | 0.18 s | 8.0 s |
| And pieces that shrink | 0 | 0 | 4,163 | 0 | 0.22 s | 1.6 s |

**Cause.** There were two. A checkpoint went to the disk in one burst, while every edit and each new log segment waited for it. And paced work that no commit
had felt yet grew its pieces to 3 MiB at the disk, however long they took. That is 11 s of such a disk, and a write that hangs for 3 s makes a node `failed`.
The second held for flushes, merges and rebuilds too, which is how an eviction hung the next node.

**Fix.** A checkpoint of over 128 KiB is written beside the edits, at the pace of a flush. It catches up with them, and holds them only for the last few and the rename.
Pieces halve when one has queued for 0.4 s.

**Cost.** Edits that are committed during a checkpoint are written twice. One that replaces a damaged or outdated index still holds up commits, since nothing can be added to that file.

**Tests.** `TestCommitsAndEditsDoNotWaitForALargeCheckpoint`, `TestWorkQueuesLittleAtAVerySlowDiskWithNoRequests`. `TestAPowerCutAtEachStepOfALargeCheckpoint` and
`TestLargeCheckpointsOnAFailingDisk` check the new path under faults. The run on 405 nodes was not repeated.

## The load of health checks (R19)

That is no bug of its own. The checks are bounded, however late the answers are: a node has one trial of a disk and one ping of a peer under way at a time. They are
a cost, [measured on a machine with a load of 500](../zone-outage.md). A fault that half of the nodes have evicts none (`TestAFaultThatAllNodesShareEvictsNone`).
