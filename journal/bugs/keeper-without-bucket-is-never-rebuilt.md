# A keeper whose bucket was gone for good was never rebuilt

**Found by** reading, while [a returned keeper without its bucket](returning-keeper-without-bucket-deletes-copies.md) was being fixed.

**How it showed.** A node that ran on without its bucket kept its shelves. Status did not count its copies, so their rows had two until an operator forgot the node.

**Cause.** A bucket that is away is no fault of the node's, so control found it well, and replaced only keepers that were silent or evicted.

**Fix.** After `--replace-after` without its bucket, the plans for shelves take the node for evicted. It is then given up like any other, and gets its shelves back once the bucket has returned.
The time does not count while over half of the keepers lack theirs. The short wait was not used, since a bucket that is away nearly always comes back with its rows.

**What is left.** A failover of control starts the wait again, and gives the shelves back meanwhile. The successors keep their copies through that. The node keeps its seats.

**Tests.** `TestAKeeperWhoseBucketStaysAwayIsRebuilt` and `TestALongOutageOfAllBucketsMovesNoShelf`.
