# An old disk that is cut off from control vouches until the rebuild is over

**Open.** It is what the fix of [short-while-rebuild-waits](short-while-rebuild-waits.md) leaves.

**How it shows.** Control and one member are put back to that member's clean stop, its seal is gone, and the old control proves it. It then loses touch with control. Another node has control rebuilt.
Until that ends, the member vouches, so an answer can lack rows that only it and an absent member had. Its peers then take the new records, which fence it.

**Cause.** Only control judges who is a suspect, and only control tells the member. It learns from the member's own testimony who admitted it.

**What was considered.** Having a witness count no word of a node that the rebuild has not heard. Any rebuild would then refuse queries on the shards of such nodes, and peers have no way to ask control for that list.

**Whether a design could fix it.** In part, and that was not tried. If a node that remembers the later time takes part in the query, as in the test, it has the evidence.
A vouch could name the tenure that admitted its start and the last epoch which that inherited, and a node that was told of a later one on another branch could refuse to count it.
That changes every vouch, and would also refuse [healthy nodes after a restore of control](restored-control-suspects-the-others.md).

If none of the nodes that the query reaches remembers the later time, they see just what they would with control and one member down. Only a lease from control could stop them,
and queries would then fail in any long outage of control. So no design fixes that case and also keeps answering while control is down.

**Test.** `TestKnownAnOldDiskThatIsCutOffFromControlDoesNotVouchWhileTheRebuildWaits` is expected to fail.
