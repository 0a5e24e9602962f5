# After a site restarted while S3 was away, a rollout could empty every bucket

**Found by** a review of the fix of [ready-before-its-bucket-is-seen](ready-before-its-bucket-is-seen.md).

**How it showed.** Once over two thirds of the nodes had started without S3, each node that was restarted was ready at once, on an emptied bucket too.
Status said `three_copies` all the while.

**Cause.** The excuse was that most nodes lack their buckets, which stays true all through a rollout. The count of copies took an unseen bucket at its index's word.

**Fix.** A node that is ready by that excuse remembers the starts that run beside it. A later start of any of those is excused only if over two thirds of the
nodes have restarted since, as after a second power cut. A machine that is only slow to boot is still excused. The copies of a node that has not seen its bucket do not count.
Nor does a silent node that holds nothing count towards the two thirds: two drained nodes of six, switched off, had left no node ready.

**Cost.** A node that crashes in such an outage is not ready until S3 is back.

**Still open.** A node whose bucket was emptied, and which first starts with the site, is ready. Its disk and all that it can reach are the same as an intact node's, so
either all are ready or none is, and with none a load balancer takes no write until S3 is back. A rollout takes one more node and stops, so one copy is left.
The order of the stops was considered as evidence: it says nothing if the bucket is emptied while the site is down.

**Tests.** `TestARolloutStopsInASiteThatHasRestartedWhileS3IsAway`, `TestDrainedNodesThatAreOffKeepNoSiteUnreadyWhileS3IsAway` and `TestPartsThatNobodyHasSeenAreNoCopies`.
`TestKnownAnEmptiedBucketIsWaitedForInASiteThatRestartsWhileS3IsAway` shows the rest.

**Also covers** `drained-nodes-keep-site-unready`.
