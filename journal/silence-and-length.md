# Neither silence nor length shows that a disk is current

Twelve bugs had one cause. A disk, a node's or control's, passed for current if its count was high enough or if its witness said nothing.
Rules 14 and 15 of [who may vouch](../docs/replication.md) replace that.

## Options for control's own disks

| Option | |
|---|---|
| Name each history by the terms that made it | Finds every fork, but only after the fork. A node that is cut off from control would meanwhile take the forked record from a peer, since its epoch is higher. |
| Compare each record with itself, and change none until it is confirmed | Chosen. An old record keeps its old epoch, so no fork begins and every peer rejects it. |
| Wait for all three members after each takeover | A member that failed together with the active controller would get no stand-in. Two proven voters are enough, since any later record took one of them. |

## What the doubts cost

A power cut that destroys one disk leaves the same bytes as one that also puts another disk back. So both are a doubt. The member raises it, and
only when it has met the empty peer while neither is proven, since control cannot tell at registration whether the peer has recovered.
Only an operator knows that nothing was put back, and `stemma holes dismiss` says so without marking any answer partial.

| Seeds 1 to 200, whose storms differ between the two | Before | With rule 14 |
|---|---|---|
| Queries served | 91.0% | 86.3% |
| Writes served | 92.9% | 90.9% |
| Doubts accepted or narrowed | 27 | 63 |

## What stays outside the model

| Case | Why no design can refuse it and still heal by itself |
|---|---|
| Two members put back, with their seals gone, to a time after control's last count | Every surviving byte is as after a power cut at that time. The third member never saw the writes. |
| Control and a member put back to that member's clean stop, while the nodes that remember more are silent | Every byte that can be read is as after that stop, with one member down. Refusing would make each clean restart wait for all three. |
| Clones of one disk, and memory snapshots | The second has every byte that the first could show. If nobody reaches the first, or the second answers at its address, every message is that of a restart. One that [only peers reach](bugs/clone-of-a-node-that-only-peers-reach.md) is refused. |
| Old machines whose successors have their addresses, host names and machine ids | The start is the same message as that of the old machine with a new disk. |
| `forget`, an accepted halt, a narrowed or dismissed doubt, or a second `stemma init`, on a false belief | The operator's word stands in for evidence that nothing has. |
| A disk that reports an fsync which it has not done, or a process that lies | It lies. |

Each entry of that list in the manual has its row here. A lone foreign disk has [its own argument](bugs/lone-foreign-disk-names-the-cluster.md).

## A wipe beside a reboot

An independent record of clients wiped and rebooted one node, and rebooted another 63 ms later, while both were cut off from control. Its driver allowed no operator, and failed on rule 14's doubt.
The two could have saved a write that the third member lacked and control never counted. Had the second come back on a copy from before it, every byte would be the same, so no design can
both answer and be right. The driver was changed to allow just that doubt, dismiss it, and require whole answers.

## A move across a takeover

Rule 15 was suspected of keeping a new controller from abandoning a move. It does so only while two of the move's four nodes are away or unproven, and the move may then have ended in a record
that control lacks. `TestAMoveIsAbandonedAfterATakeoverThatOneNodeMisses` has each single failure.

## The tests, without their fixes

Each test of control that came with 422e3f8, other than those of placement and those that a planted bug or real processes run, was run with its clause taken out by hand, and failed; three of etcd's by hanging.
`TestAnIntactDiskMayMoveToAnotherMachine` guards against too much of a fix, and fails once another machine counts as another disk. `TestWhatReplacedControlMachinesDidMeanwhileIsKept` passes without
`forked`, since its records show the fork too. That clause has `TestWhatAnotherTenureToldANodeIsNoticedOnceItsEpochsAreGivenOutAgain`.
