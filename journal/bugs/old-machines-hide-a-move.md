# The higher epochs of replaced control machines could undo a move

**Found by** a review of the code, and then shown in the simulator. It was not tried on real processes.

**How it showed.** Replaced control machines ran on with one member of a shard, and changed its record. The new ones gave that member's seat to a joiner, at lower epochs, and a write was saved on the joiner and a second member.
When the first member reached the new machines, they were rebuilt, and took its record for the latest. It then vouched together with the third member, and neither knew of the write.

It showed in two more ways. Old machines that had restarted at the addresses of the new ones gave their record to a member that had helped with the move. And members took the old machines' record from a peer,
because it did not seat them, and so forgot their seats: the rebuild then halted the shard.

**Cause.** Rule 16 keeps the old machines from finishing a move, but not from giving out epochs. The rebuild, the comparison with a node and the adoption of a peer's record all went by the epoch alone.

**Fix.** Between records of two eras, a rebuild prefers the later finished move, and then the later era. A node tells control the lowest epoch that it has from the tenure which it follows. A control that has a higher one from an earlier
era is on another branch, and is rebuilt. A node takes no record from a peer in place of one of a later era.

**A first version** let any older record take the place of one of era 0 when control had lost its data. An independent test showed that this dropped a doubt, so that answers were short.
`TestARebuildFromNothingKeepsTheDoubtOfAProvisionalRecord` shows that.
Such a record now yields only in the tenure that made it (`TestAProvisionalRecordYieldsOnlyToABranchThatBeganAfterTheTakeover`). If control has lost that tenure too, the epochs decide, and [the other record's doubts are kept](rebuild-drops-a-siblings-doubt.md).
The order of eras now comes from a tenure's true past, and not from the tenures that it has outranked (`TestOnlyATenuresOwnPastShowsARecordToBeOfADeadBranch`). So no record can take the place of one that it led to.

**Cost.** One optional field in a node's calls. What only the old machines recorded of a shard that the new ones have changed is dropped, but for a member's own mark, [doubts and losses](rebuild-drops-a-branchs-doubt.md).

**Tests.** `TestRule16ARebuildKeepsAMoveThatALaterEpochOfOtherMachinesLacks`, `TestRule16OldControlMachinesThatRestartDoNotUndoTheirSuccessorsMove` and `TestRule16AStartDoesNotBringBackControlMachinesThatWereReplaced`.
