# A few seconds without its peers made a refilling node ready

**Found by** an independent test of leads from the code.

**How it showed.** After 8 s without a link the node was ready with a fifth of its past days.

**Cause.** A keeper left silent holders out of what it lacked, and took an empty list for proof.

**Fix and cost** are those of [ready-before-late-rows](ready-before-late-rows.md).

**Test.** `TestLosingTouchDoesNotEndTheWaitForARefill`.
