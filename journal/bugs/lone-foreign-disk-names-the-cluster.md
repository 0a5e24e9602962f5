# A lone disk of another cluster, in its old place, names the cluster

**Found by** an independent test of control. It is what [rebuild-takes-a-strangers-identity](rebuild-takes-a-strangers-identity.md) left open.

**How it shows.** Control and all other nodes are empty. Another cluster's disk starts on the machine and path where it was last used, and they take its identity. Every shard is halted,
so nothing is saved or answered until an operator accepts the doubt. The true disk is refused, and left unchanged.

**Cause.** One disk is all that remembers any cluster.

**Fixed in part.** A lone disk that has known none of the control addresses that it is now given also waits for an operator. That covers a machine that came from another cluster with its volume.
A true disk that is alone, and whose `--control` is all new, now needs that step too.

**Why the rest stays open.** What is left is an earlier cluster of the same name, on the same machines, paths and addresses. Take two histories. In one, cluster X loses control and two disks. In the other,
X is replaced by Y, Y loses the same, and X's old disk is mounted. Every byte that runs is the same. So either both wait for an operator or neither does.
A second review found no gap in that. It shows that the two cannot be told apart, and not that neither could be made to wait, which is the choice below.

**Option that lost.** Having every lone disk wait. The true one, which is by far the likelier, would then need all other nodes stopped, forgotten and emptied again, and `TestALoneDiskFromElsewhereDoesNotNameTheCluster`
requires that it gets in unaided. That is as much work as undoing the mistake, which loses nothing.

**Tests.** `TestALoneDiskOfAnotherControlDoesNotNameTheClusterInItsOldPlace`. `TestKnownALoneForeignDiskInItsOldPlaceDoesNotNameTheCluster` is expected to fail.
