# A member that lost its disk during another's drain refilled at the throttle

**Found by** an independent test of rollouts.

**How it showed.** A node that had once been moved to its seats lost its disk while a node of another zone was being drained. Today's rows stayed on two copies for as long as the throttle said.

**Cause.** A member that was moved to its seat took whatever a former holder had for bulk, as if that holder had left the very same seat.

**Fix.** Rows are bulk only if three other nodes have them. While a holder has yet to answer, only a node that has lost rows goes by that, so that a move is not unthrottled by a late answer.

**Test.** `TestWhatAMovedMemberLosesDuringAnotherMoveIsNotThrottled`.
