# A wiped stand-in stayed unready until the node that it awaited was back

**Found by** an independent test of the changes to readiness.

**How it showed.** It lacked nothing, and waited for shelves that it had never kept. The new wait for lost rows had brought this in.

**Cause.** It might have had the third copy of any late row there, since the other two members were also the keepers.

**Fix.** Writes that the absent keeper was last seen to hold are not waited for.

**Limit.** It still waits for late rows since that keeper went, which do have two copies, and for all if a member has restarted since and so has no answer of
that keeper.

**Test.** `TestAWipedStandInDoesNotWaitForTheShelvesOfTheNodeThatItAwaits`.
