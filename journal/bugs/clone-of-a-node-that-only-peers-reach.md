# A clone got in while only its peers reached the node

**Found by** a review of what is [outside the model](../silence-and-length.md#what-stays-outside-the-model), and then shown in the simulator.

**How it showed.** A copy of a disk started at another address while its node was cut off from control. It passed for a restart, so two processes held one seat with no fence between them.

**Cause.** Control asked the peers about a holder only if the start came with another disk.

**Fix.** It also asks when the same disk comes at a new address without a clean stop, and refuses the start if the node answers anyone.

**Cost.** Such a start waits up to 1.5 s if its old address is silent.

**Test.** `TestACloneIsRefusedWhileOnlyPeersReachTheNode`.
