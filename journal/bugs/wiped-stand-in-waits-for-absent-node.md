# A wiped stand-in stayed unready until the node that it awaited was back

**Found by** an independent test of the changes to readiness.

**How it showed.** It lacked nothing, and waited for shelves that it had never kept. The new wait for lost rows had brought this in.

**Cause.** It might have had the third copy of any late row there, since the other two members were also the keepers. Only keepers fetched closed days, so nobody
could make that copy.

**What did not suffice.** Leaving out the writes that the absent keeper was last seen to hold. A member that has restarted has seen none. That rule stays, since it saves copying.

**Fix and cost** are those of [ready-while-successor-is-away](ready-while-successor-is-away.md): the node fetches the rows in question itself.

**Test.** `TestAWipedStandInIsReadyAfterAMemberHasRestarted`.
