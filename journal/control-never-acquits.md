# Control's disk may accuse, and never acquit

**Problem.** Two bugs gave short answers: [cut-off-old-disk-vouches](bugs/cut-off-old-disk-vouches.md) and
[restarted-witness-hides-the-branch](bugs/restarted-witness-hides-the-branch.md). Both began in the same way. A node that stopped
cleanly left a digest and its proofs with control, and got the proofs back if its disk had that digest. An old copy of control did
the same for a disk that was just as old.

Each earlier fix tried to take such a proof back during the rebuild, by working out from the witnesses' tenures who was a *suspect*.
That took three rounds of patches, was too late for a node that control could not reach, and raised three needless alarms of its own.

**Rule.** What control has stored can count against a disk, and never for it.

1. A clean stop is no seal. Its digest still marks a disk that comes back different.
2. A mirror proves a start only to a tenure of control that has heard the start before it run.
3. A running node that a rebuild finds unproven counts its rows before it is ready again.

No wrong proof is given, so none has to be taken back. Suspects are gone, with their error and their state in the node.

## The mirror that was left on a machine

The first clause alone is not enough. A node stops on one machine, and its disk goes to another and saves writes. Then control is put back
to the time of the stop, and an old copy of the disk returns to the first machine, which has not rebooted. Its mirror names the very
start that the old control takes for the latest. Both the model and a story gave a short answer from that.

Control cannot tell whether it began from an old copy, but it knows when it began: every start of all its processes is a new tenure. So each
node's entry names the last tenure that heard its start. This rides on the stored count of commits, and costs one transaction for each tenure.

| Option | Result |
|---|---|
| Always rebuild control from the nodes | Loses the counts of commits, so every power cut would put every shard in doubt. Not built |
| Honour a clean stop within one tenure | Replaced control machines that run on keep their tenure, and would prove the old disk. Not built |
| Void the mirror at a new tenure | Loses what the mirror knows, which may be all that shows a disk to be old. Not built |
| Merge it, but treat the start as one with no seal | Built first. `TestTotalOutage` failed: after all processes were killed and three logs had rotted, each start was marked, and the shards were in doubt |
| **Merge it, spare the start its mark, and leave it unproven** | Chosen. The start is then like one on an intact disk after a power cut |
| Name the tenure in the mirror | Would also work, but every node would lose its seal once during the rolling upgrade. Not built |

That left two cases, which the [anchor](#a-mirror-is-tied-to-its-disk) later closed. Both need that return of an old disk to its old mirror.

- It registers with control machines that were replaced, and have run on. Every byte that they and the node have is that of an ordinary restart.
- It testifies to a rebuild beside a member that has missed a move, while all who know of the move are away. Counting only running witnesses closes this, and was tried.
  Four stories then failed, because a site that restarted with an empty control and one dead node no longer came up without an operator. That is far the likelier event, so it was taken out again.

## A mirror is tied to its disk

Both cases gave two vouchers that lacked a saved row, as soon as they were written as stories (`returned_disks_test.go`). The first also did so with a new, empty disk.
The files and the mirror are byte for byte those of an ordinary restart. What differs is what the kernel knows: the disk has been away.

**Rule.** A mirror proves a start, and makes a witness current, only if its disk has stayed mounted and its files are not copies. Otherwise it is *adrift*:
it is merged and spares the start its mark, as under a new tenure.

| Evidence | Result |
|---|---|
| A file's inode and change time | Tells files that were copied back. A copy of the whole device keeps both: on a loop device they were the same after a new mount. Kept, as one half |
| The mount's id | The plain id is reused, and the unique one changes with each bind mount, so every restart of a container would be unproven. Not built |
| The inode of the file system's directory in `/sys/fs` | The kernel makes it anew for each superblock. On loop devices with ext4 and XFS it changed with a new mount, and not with a bind mount. Kept, as the other half |
| Count a missing anchor as adrift too | Built first. Nine stories failed, in which a node's files are lost where they are while a peer is down, and its seal carries the shard. It also gains nothing, by the argument below |

**What is left.** Suppose that the disk never leaves: the node stops, runs elsewhere on a copy or on an empty disk, and is then started again on the first machine.
If it reaches only replaced control machines and a member that missed all this, then nothing that any of the three can read has changed since the stop, in a file or in a kernel.
The same holds for a rebuild that hears only those two members. To refuse that is to refuse every restart beside one dead peer, which is one fault and must heal by itself.
It is the case of two clones, with the first stopped instead of cut off, and the [guarantees](../docs/guarantees.md#outside-the-model) list it there.
Other file systems show a new mounting only if the device's number changes.

**Cost.** A disk that is swapped, mounted again or restored from a copy without a reboot now costs what a reboot does. So does a `chown` or a hard link of `anchor`, once.

## A mirror that is ahead of control

Checking the wording of the guarantees turned up one more short answer. Control and two members are put back, the members have restarted since the copy, and their machines have not
rebooted. Their mirrors named a start that control did not know, and so were dropped, although they were all that knew of the later writes. Such a mirror is now merged
into known, and proves nothing, so those writes are a hole. Marking the node instead would have put intact disks in doubt whenever control alone is put back.
The cost is that a whole site which is put back on purpose shows its lost writes as holes, unless its machines were rebooted or their seals emptied.

## Cost

| Event | Before | Now |
|---|---|---|
| A node's process restarts while control runs or fails over | Proven at once | The same |
| A machine reboots cleanly, and both its peers are up | Proven at once | Proven after one exchange with each |
| The same, while a peer is away and has no stand-in | Queries are whole | 503 until the peer returns. Writes are saved |
| The site is shut down, or all its processes restart, and all come back | Whole once two members are up | Whole once all three are. No operator |
| The same, and one machine or its disk does not come back | Whole, with no operator | A doubt, which `stemma holes dismiss` ends |
| Two disks are lost and one is salvaged, and the third member has rebooted cleanly | Settled | A doubt to dismiss |

In short, a clean reboot now costs what a power cut does.

## Mixed builds

Nothing here needs a new cluster version. A new control ignores the proofs in an old node's farewell, and a new node sends none to an old
control. If an old control drops the tenure from an entry, the mirror proves nothing until the next heartbeat has stored it again, which is the safe side.
The rule holds in full once control and all nodes have restarted on the new build. Until then, a proof that the old build gave on an old disk is
not taken back, so do not put control back to a backup in the middle of the upgrade.

## Tests

The model `starts` now lets control restart or go back to an earlier start. It holds in 3.1 million states, and gives a short answer without either
of the first two clauses. The simulator's storms put control and a disk back to a clean stop too, which they had to avoid before. The stories are in `old_proofs_test.go`.
