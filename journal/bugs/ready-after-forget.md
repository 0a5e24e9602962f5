# An empty node under a forgotten id was ready at once

**Found by** an independent test of the operator's tools.

**How it showed.** Two machines were forgotten and replaced in turn, and 1.2 MB were left on one copy.

**Cause.** The keys to wait for came from the shards that named the node when it registered, and there were none.

**Fix.** Unless control says that the id is new, the node waits for all keys, as in [ready-before-late-rows](ready-before-late-rows.md). A control with no
records cannot say. Then the node waits unless the cluster forms in the generation in which it registered, which a rebuild never does.

**Test.** `TestAForgottenIdOnAnEmptyDiskIsNotReady`.
