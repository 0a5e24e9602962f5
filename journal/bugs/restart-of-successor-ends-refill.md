# A restart of its successor ended an empty node's wait

**Found by** an independent test of the changes to readiness.

**How it showed.** A node was forgotten and started empty. The node that had its shelves restarted, and all were then ready with 1.8 MB on two copies.

**Cause.** Rows that lack only the copy of a node that is away are not waited for, and one missed roll call made a node away.

**Fix.** It must have been away at every look for 15 s. An id that was once forgotten never gives up on a node of its own zone, since no record says which of
them took its rows.

**Cost.** While any node is down, a refill takes at least 15 s. One under a reused id waits for its whole zone.

The wait for a successor that stays away is in [ready-while-successor-is-away](ready-while-successor-is-away.md).

**Test.** `TestASuccessorThatIsAwayDoesNotEndTheWaitForARefill`.
