# Status saw no rebuild end in under 15 seconds

**Found by** a trace of `stemma bench recover dead-node` on 60 nodes.

**How it showed.** The last byte was stored 11.0 s after the deal. For four more seconds status said that the dead node "keeps past days, and is down", although it kept none.

**Cause.** A member repeats for 15 s what it has found of a shard that waits for an absent node, unless the shard's record or the set of nodes changes. A rebuild changes neither for a shard of which the dead node was only a keeper.

**Fix.** The finding also lapses when one of the shard's shelves changes.

**Test.** `TestStatusSeesTheEndOfARebuildThatItWatchedWaiting`.
