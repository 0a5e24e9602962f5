# Control can stand down for the machines that it replaced

**Found by** the simulator.

**How it shows.** Two control machines are replaced by others at their very addresses, and a node that has followed the new ones reaches the old. The old ones then outrank the new, which stand down when they hear of it.
Once the old ones are switched off there is no control, until all the new processes are restarted at once. Running nodes go on, and [no answer is wrong](old-machines-hide-a-move.md).

**Cause.** A control that meets a later tenure at its own addresses takes itself for old copies of control's disks, and goes on.

**Fixed in part.** Old machines that have run on know better, since the later tenure names theirs as ended. They stood down for a running node, but outranked the tenure of one that was starting. They now refuse that start.
The cost is that a disk from a copy of the cluster, which ran at the same addresses, is refused until control is restarted.

Old machines that such a start sends into a rebuild no longer give out their new rank in the answer to a waiting heartbeat, since [a rebuild ends those](short-while-rebuild-waits.md).

**Open.** Old machines that have restarted have the bytes of control's disks put back from a backup, and those must go on. The two controls have the same addresses and cannot call each other.
The new ones could outrank them in turn, but then two controls would take the nodes from each other for as long as both ran, so that was not tried.

**Tests.** `TestRule16AStartDoesNotBringBackControlMachinesThatWereReplaced`. `TestKnownControlDoesNotYieldToOldMachinesThatRestart` is expected to fail.

In the simulator, restarting the new processes afterwards can leave every shard in doubt.
