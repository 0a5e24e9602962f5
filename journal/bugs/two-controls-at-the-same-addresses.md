# Control machines that run on at their successors' addresses can leave a shard two quorums

**Found by** a review of the fix of [two-controls-two-quorums](two-controls-two-quorums.md), and then shown in the simulator.

**How it shows.** As that bug did, but the new machines have the very addresses of the old, and each pair is reached by some of the nodes. It also takes several partitions among the nodes, in a given order. An answer is then short.

**Cause.** Only new addresses begin an era.

**Tried, and left out.** An era for every founding of etcd is one line in `beginTenure`, and the story then passes. But every restart of control in every cluster would begin one. A node that is cut off
from control would refuse some requests until a peer had told it, and one whose disk is full could not store the era, and so would confirm no record. The simulator's ordinary restarts found nothing anew,
so its seeds would not have tested that.

**Test.** `TestKnownANodeHelpsNoMoveOfAControlWhoseAddressesOthersHaveTaken` is expected to fail.
