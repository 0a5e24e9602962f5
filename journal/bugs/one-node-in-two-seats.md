# A doubt over one node's lost disks could not be dismissed

**Found by** the simulator, in seed 301 at 24893c6.

**How it showed.** One node lost its disk as a stand-in, and again later in its own seat, each time while a peer had restarted without a seal. Each doubt could be dismissed.
Together they could only be accepted as a loss, though no row was missing.

**Cause.** A new doubt takes over the lost disks of an open one, and `Dismissible` counted the seats that those had held. One node's two seats passed for two members.

**Fix.** Disks that are all named as one node's count once (`firstOfOneNode` in `internal/core/quorum/doubt.go`).

**Cost.** None.

**Later.** [Disks that control could not name](unnamed-disks-in-two-seats.md) keep their node too.

**Test.** `TestOneNodesLossesInTwoSeatsLeaveADoubtDismissible`.
