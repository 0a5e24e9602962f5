# An old disk that is cut off from control vouches until the rebuild is over

**Open.** It is what the fix of [short-while-rebuild-waits](short-while-rebuild-waits.md) leaves.

**How it shows.** Control and one member are put back to that member's clean stop, its seal is gone, and the old control proves it. It then loses touch with control. Another node has control rebuilt.
Until that ends, the member vouches, so an answer can lack rows that only it and an absent member had. Its peers then take the new records, which fence it.

**Cause.** Only control can tell the member that it is a suspect. Control learns from the member's own testimony who admitted it.

**What was considered.** Having a witness count no word of a node that the rebuild has not heard. Any rebuild would then refuse queries on the shards of such nodes, and peers have no way to ask control for that list.

**Test.** `TestKnownAnOldDiskThatIsCutOffFromControlDoesNotVouchWhileTheRebuildWaits` is expected to fail.
