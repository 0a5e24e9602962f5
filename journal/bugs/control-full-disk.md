# Control could not run on a full disk

**Found by** an independent test of control.

**How it showed.** Seconds after its disk had filled, a control process ended in a panic of etcd, and so did each start after that. No record was lost, and a start worked once there was room. But where control shares
its disks with the nodes, no node could start meanwhile, and nothing could be purged to make that room.

**Cause.** etcd ends the process when a write fails, and every start makes a new member, which takes 16 MiB beside the files of the last.

**Fix.** A process keeps a reserve: enough for a start, and 12 MiB more. While less than 1 MiB is free it gives up those 12, one at a time. A start that is short of room takes the rest. If that is too little, it waits for room and logs so.

**Cost.** About 30 MiB on each control disk, and a look at the free space every 50 ms.

**Left.** A program that takes every byte as soon as it is free still makes etcd panic, and can take what a start has freed. So can a full disk that lasts until etcd's log has used up its two segments.
etcd has no way to survive a failed write, so the process then [starts itself again](control-exits-on-full-disk.md).

**Test.** `TestControlStartsOnAFullDiskOrWaitsForRoom`, which needs root. Giving up the reserve while running was tried only by a script.
