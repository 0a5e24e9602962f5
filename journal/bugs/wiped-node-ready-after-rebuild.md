# An empty node before an empty control was ready with none of its rows

**Found by** an independent test of control.

**How it showed.** It was ready as soon as control was rebuilt, with 0 of its 20 parts.

**Cause.** The keys to wait for came from the shards that named the node when it registered, and there were none.

**Fix.** Unless control says that the id is new, the node waits for all keys, as in [ready-before-late-rows](ready-before-late-rows.md). A control with no
records cannot say. Then the node waits unless the cluster forms in the generation in which it registered, which a rebuild never does.

**Test.** `TestAnEmptyNodeBeforeAnEmptyControlIsNotReady`.
