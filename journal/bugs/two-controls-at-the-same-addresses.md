# Control machines that ran on at their successors' addresses could leave a shard two quorums

**Found by** a review of the fix of [two-controls-two-quorums](two-controls-two-quorums.md), and then shown in the simulator.

**How it showed.** As that bug did, but the new machines had the very addresses of the old, and each pair was reached by some of the nodes. It also took several partitions among the nodes, in a given order. An answer was then short.

**Cause.** Only new addresses began an era. Also, a registration confirmed a record although the start had stored no era, and could still turn to the old machines.

**Fix.** Every founding of etcd begins an era, and the simulator now founds control's store anew whenever all its processes were down, as etcd does. A record is confirmed only by members that have stored the era.
One may be lacking, if it has been compared and no move is under way, since it can help no move alone.

A start stores nothing until it is let in, so three that each need a mark would wait for each other for ever. Their marks therefore need only that all three have been compared. Such a record has era 0:
it is still unconfirmed, members take it only from control, and a node that comes with another tenure's record of that shard begins a rebuild. The tenants' rules need only the comparison too, so that full disks do not keep off a deletion.

**A first version** refused a peer's record of any earlier era. An independent test showed that a member which had missed a change and a restart of control then stayed behind for as long as control was down.
A tenure now lists the eras that led to it, each with the last epoch that it inherited, and those records are taken (`TestAMemberThatMissedSeveralTenuresCatchesUpWhileControlIsDown`).

**Cost.** Ten bytes in each record. After a restart of control, a node that is cut off from it refuses requests for those of its shards that change, until a peer has told it of the era: up to 10 s. It needs control
for a record of era 0, and for one from more than eight restarts ago. A wiped start waits for its peers' first heartbeats. Two members whose disks are too full to store the era keep their shard from changing.

**Tests.** `TestRule16ANodeHelpsNoMoveOfAControlWhoseAddressesOthersHaveTaken`, `TestStartsThatAreHeldTogetherGetInButConfirmNoRecord` and `TestThreeMembersOnOldDisksStartAfterControlHasRestarted`.
The two quorums after three held starts were reasoned out, and not played to a wrong answer. The model has a record of era 0 that marks a member, and none that only fences one.
