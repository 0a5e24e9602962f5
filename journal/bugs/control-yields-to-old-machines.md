# Control can stand down for the machines that it replaced

**Found by** the simulator.

**How it shows.** Two control machines are replaced by others at their very addresses, and a node that has followed the new ones reaches the old. The old ones then outrank the new, which stand down when they hear of it.
Once the old ones are switched off there is no control, until all the new processes are restarted at once. Running nodes go on, and [no answer is wrong](old-machines-hide-a-move.md).

**Cause.** A control that meets a later tenure at its own addresses takes itself for old copies of control's disks, and goes on.

**First fix.** Old machines that have run on know better, since the later tenure names theirs as ended. They stood down for a running node, but outranked the tenure of one that was starting. They now refuse that start.
The cost is that a disk from a copy of the cluster, which ran at the same addresses, is refused until control is restarted.

Old machines that such a start sends into a rebuild no longer give out their new rank in the answer to a waiting heartbeat, since [a rebuild ends those](short-while-rebuild-waits.md).

**Second fix.** Old machines that have restarted have the bytes of control's disks put back from a backup, and those must go on. So the new ones still stand down, but count the nodes that keep calling.
If the successor has their own addresses, and most nodes have called for 20 s, they begin a new tenure, as a restart of them all would. Only one of two controls can have most nodes, so they do not take turns.

That alone put every shard in doubt, as the restart by hand had. The rebuild looked for a fork only since the present tenure began. It also looks where the two tenures' pasts part.

**Cost.** Control is down for those 20 s.

**Tests.** `TestRule16AStartDoesNotBringBackControlMachinesThatWereReplaced`, `TestControlDoesNotYieldToOldMachinesThatRestart` and `TestTwoControlsAtTheSameAddressesDoNotTakeTurns`.

**Going back to 0.7.0.** That release knows only the founding's id, so after a resumption its takeover begins a tenure with the id of the first, and a higher rank. The three lie on one line, so no record or rule of a rival passes for its own.
A story played that for as long as 0.7.0 could run beside later releases. Three real processes also resumed, rolled back to 0.7.0 and forward again with no new founding, and kept every row and command.
