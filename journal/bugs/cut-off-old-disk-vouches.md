# An old disk that is cut off from control vouches until the rebuild is over

It is what the fix of [short-while-rebuild-waits](short-while-rebuild-waits.md) leaves.

**How it shows.** Control and one member are put back to that member's clean stop, its seal is gone, and the old control proves it. It then loses touch with control. Another node has control rebuilt.
Until that ends, the member vouches, so an answer can lack rows that only it and an absent member had. Its peers then take the new records, which fence it.

**Cause.** Only control judges who is a suspect, and only control tells the member. It learns from the member's own testimony who admitted it.

**What was considered.** Having a witness count no word of a node that the rebuild has not heard. Any rebuild would then refuse queries on the shards of such nodes, and peers have no way to ask control for that list.

**A wrong guess.** It seemed that only a lease from control could close this, at the cost of all queries in a long outage of control. That assumed that the old control had to prove the disk.

**Fix.** [Control no longer acquits a disk](../control-never-acquits.md), so there are no suspects, and no proof to take back.

**Test.** `TestAnOldDiskThatIsCutOffFromControlDoesNotVouchWhileTheRebuildWaits`.
