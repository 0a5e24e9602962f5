# Replacing two control machines together left two active controls

**Found by** an independent test of leads in control.

**How it showed.** Two of three control machines were cut off and replaced at new addresses. They came back as a quorum of their own, and the nodes divided between the
two controls. Ten doubts opened, most tenants got a 503, and healthy nodes exited.

**Cause.** Nothing told one founding of etcd from another. Both had the cluster's identity and generation, and each took the other's epochs for a rollback of its own.

**Fix.** Each founding begins a *tenure* (`internal/control/tenure.go`), with its addresses, a rank and the ids of those before it.

- A node follows the highest that has answered it, keeps that on its disk, names it in every call, and drops answers from a lower one. It also tells the addresses that control has left.
- A control that hears of a higher tenure at other addresses, or of one that began while it ran, stores that and is no longer active. Otherwise it only began from old copies of
  its disks, and raises its own rank.
- New addresses add 2²⁴ to the rank and to the serial, so the old machines catch up neither by restarting nor in a comparison of disks.
- A node that the old machines told of anything after the fork has the new control rebuilt, even once that has given out the same epochs.

An independent test of this found that an operator could not go back: the kept machine joined the old pair empty, and so lost the only current copy. A leader now gives up its quorum
for a disk that has seen a later move, and the disks are compared.

**Options that lost.** Refusing to found without most of the stored addresses leaves a cluster without control just when two machines are gone, and an empty disk stores none.
Having the new control call the old addresses would let a copy of control's disk, started for a trial, stop the real one.

**Cost.** About 100 bytes in each heartbeat and its answer, one write of each node's index for each founding, and a call every 5 s to each former address.
If the new machines are lost for good, the old ones must be emptied before they serve again.

**Left.** Until one node has reached both, each side of a partition has an active control: no message crosses it, so only the refusal above could prevent that.
A node whose `--control` has an address that it never knew forgets its tenure, since its disk may have been moved to another cluster.

**Tests.** `TestReplacingTwoControlMachinesLeavesOneActive`, `TestControlMachinesThatWereReplacedStandDown`, `TestWhatReplacedControlMachinesDidMeanwhileIsKept`,
and those in `internal/control/tenure_test.go`. `TestSeedsWithRivalControls` divides the nodes between two controls in the midst of a storm; 150 seeds gave no short answer.
