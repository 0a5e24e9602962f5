# A lone disk of another cluster, in its old place, names the cluster

**Found by** an independent test of control. It is what [rebuild-takes-a-strangers-identity](rebuild-takes-a-strangers-identity.md) left open.

**How it shows.** Control and all other nodes are empty. Another cluster's disk starts on the machine and path where it was last used, and they take its identity. Every shard is halted,
so nothing is saved or answered until an operator accepts the doubt. The true disk is refused, and left unchanged.

**Cause.** One disk is all that remembers any cluster.

**First attempt.** A lone disk waited for an operator if it had moved, or had known none of the control addresses that it was now given. That covered a machine that came from another cluster with its volume.

**Why that was not enough.** What was left is an earlier cluster of the same name, on the same machines, paths and addresses. Take two histories. In one, cluster X loses control and two disks. In the other,
X is replaced by Y, Y loses the same, and X's old disk is mounted. Every byte that runs is the same. So either both wait for an operator or neither does.

**Fix.** Every lone disk waits, until an operator names its identity with `stemma init --identity`. The guesses about moved disks are gone.
This was once rejected, because the only way to bear a disk out was to stop, forget and empty all other nodes. One command is cheap enough.

**Cost.** That command, after control and all disks but one are lost. Every shard is then halted, and needs an operator in any case.
A node that has kept running is still believed by itself, since a control at these addresses admitted it.

**Tests.** `TestALoneDiskNamesTheClusterOnlyOnAnOperatorsWord`, `TestAnOperatorChoosesBetweenTwoLoneDisks`, and on real processes `TestAnOperatorNamesTheClusterThatOnlyOneDiskRemembers`.
