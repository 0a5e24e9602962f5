# A wiped keeper with no seat was ready at once

**Found by** an independent test of a record of clients.

**How it showed.** It had none of its 3.5 MB, and no other node had fetched any.

**Cause.** The keys to wait for came from the shards that named the node when it registered, and there were none.

**Fix.** Unless control says that the id is new, the node waits for all keys, as in [ready-before-late-rows](ready-before-late-rows.md). A control with no
records cannot say. Then the node waits unless the cluster forms in the generation in which it registered, which a rebuild never does.

**Test.** `TestAKeeperWithNoSeatIsNotReadyUntilItsRowsHaveThreeCopies`.
