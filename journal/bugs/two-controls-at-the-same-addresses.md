# Control machines that run on at their successors' addresses can leave a shard two quorums

**Found by** a review of the fix of [two-controls-two-quorums](two-controls-two-quorums.md), and then shown in the simulator.

**How it shows.** As that bug did, but the new machines have the very addresses of the old, and each pair is reached by some of the nodes. It also takes several partitions among the nodes, in a given order. An answer is then short.

**Cause.** Only new addresses begin an era.

**Not fixed.** An era for every founding of etcd would cover it, and the model's rules are the same. It was weighed and not tried: every restart of control in every cluster would then begin one, and a node that is cut off
from control would refuse some requests until a peer had told it. There was no time left to test that.

**Test.** `TestKnownANodeHelpsNoMoveOfAControlWhoseAddressesOthersHaveTaken` is expected to fail.
