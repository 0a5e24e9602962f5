# An empty node waited for ever at an empty control

**Found by** the simulator, in a storm with two controls.

**How it showed.** Two control machines were replaced and ran on, and the new control had no data. The nodes stayed with the old machines. One that started on an empty disk registered with the new
control, and logged that it had no cluster, for ever.

**Cause.** A node stays with the first address that answers, and no node that remembered the cluster had a reason to call that one.

**Fix.** A node whose control has no cluster asks its other addresses, at its start and every 5 s (`internal/node/member/unformed.go`). If one has a cluster it registers there, after a restart if it had begun.

**Cost.** Before `stemma init`, a start takes up to a second longer while a control machine is silent.

**Test.** `TestAnEmptyNodeLeavesAnEmptyControlForTheOneThatHasTheCluster`, which fails without either of the two.
