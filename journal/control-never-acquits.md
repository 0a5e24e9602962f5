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

Two cases are left, and are among the [known issues](../docs/known-issues.md), since they are not refused. Both need that return of an old disk to its old mirror, which is
the machine resumed from a snapshot in all but name.

- It registers with control machines that were replaced, and have run on. Every byte that they and the node have is that of an ordinary restart.
- It testifies to a rebuild beside a member that has missed a move, while all who know of the move are away. Counting only running witnesses closes this, and was tried.
  Four stories then failed, because a site that restarted with an empty control and one dead node no longer came up without an operator. That is far the likelier event, so it was taken out again.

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
