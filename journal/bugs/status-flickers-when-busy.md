# On busy machines, status left `converged` for a poll or two with no fault

**Found by** an independent record of clients, run on three cores. It had held on twelve.

**How it showed.** In 40 calm seconds, 1 to 6 polls said that a node "lacks rows of past days", "lacks writes" or "is not healthy". Nothing was lost, and no answer was wrong.

**Causes and fixes.** The first was traced on real processes. The others were read in the code from the same symptoms, and then shown in the simulator.

| Cause | Fix |
|---|---|
| Holders answer a count of closed days at different moments, a second apart when one is deleting. Late rows that the last had taken meanwhile, on a new stream, seemed to have one copy. | A write that no member knew when the count began, and that a member has since taken, is not counted. |
| A member waited 50 ms for saved writes that were being sent to it, or were queued for its log. | It waits up to 1.5 s for those. |
| Status waited for the late rows of a move only while the leaver was on the record. Its 2 s included the time of the calls. | It waits for 10 s after the seat has changed hands. The calls may take the wait to 5 s. |
| Control's verdict on a disk comes seconds after the failure, and lasts 5 s. Status could say `converged` in between. | It is not converged while a verdict may be on its way. |

**Cost.** A status takes up to 1.5 s longer while a member's writes are stuck, until its sender gives up. `converged` comes back about 4 s later after a disk has failed a write.

**Tests.** `TestLateRowsThatComeDuringACountLeaveThreeCopies`, `TestWritesOnTheirWayToAMemberLeaveThreeCopies`, `TestLateRowsOfAMoveLeaveThreeCopiesThoughTheLeaverHasGone` and
`TestStatusDoesNotConvergeJustBeforeAVerdict`.

**The record again**, once for each of the three profiles, on three cores that also ran other tests. No calm poll failed. Two profiles passed whole. In the third, a storm rebooted one member
and put another back to an old disk before either had recovered. That is [rule 14](../../docs/replication.md)'s doubt, which the record counts as a failure, with the partial answers that follow from accepting it.
