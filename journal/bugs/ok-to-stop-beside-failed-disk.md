# `ok-to-stop` said yes beside a member whose disk had failed

**Found by** an independent test of leads from the code.

**How it showed.** The second node was stopped, and no write could be saved.

**Cause.** It asked whether a member was up and proven, and not whether it was well. So did `forget`.

**Fix.** An unwell member is unfit for both. Each node also says in the roll call whether its own disk has failed, so the count does not rest on control alone.

**Test.** `TestAMemberWithAFailedDiskDoesNotLetAnotherStop`.
