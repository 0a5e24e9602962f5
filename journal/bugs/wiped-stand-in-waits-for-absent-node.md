# A wiped stand-in stayed unready until the node that it awaited was back (open in part)

**Found by** an independent test of the changes to readiness.

**How it showed.** It lacked nothing, and waited for shelves that it had never kept. The new wait for lost rows had brought this in.

**Cause.** It might have had the third copy of any late row there, since the other two members were also the keepers.

**Partial fix.** Writes that the absent keeper was last seen to hold are not waited for.

**Limit.** It still waits for late rows since that keeper went, which do have two copies, and for all if a member has restarted since and so has no answer of
that keeper.

**Test.** `TestAWipedStandInDoesNotWaitForTheShelvesOfTheNodeThatItAwaits`.

**Still open.** The case that first showed it still fails, probably because the other keepers had last asked the absent one before it got the rows.
`TestKnownAWipedStandInIsReadyAfterAMemberHasRestarted` shows the wait. Not waiting would leave late rows on two copies behind a ready node, which is worse.
