# After a site restarted while S3 was away, a rollout could empty every bucket

**Found by** a review of the fix of [ready-before-its-bucket-is-seen](ready-before-its-bucket-is-seen.md).

**How it showed.** Once over two thirds of the nodes had started without S3, each node that was restarted was ready at once, on an emptied bucket too.
Status said `three_copies` all the while.

**Cause.** The excuse was that most nodes lack their buckets, which stays true all through a rollout. The count of copies took an unseen bucket at its index's word.

**First fix.** A node that is ready by that excuse remembers the starts that run beside it. A later start of any of those is excused only if over two thirds of the
nodes have restarted since, as after a second power cut. A machine that is only slow to boot is still excused. The copies of a node that has not seen its bucket do not count.
Nor does a silent node that holds nothing count towards the two thirds: two drained nodes of six, switched off, had left no node ready.

**What that left.** A node whose bucket was emptied, and which first starts with the site, is ready. Its disk and all that it can reach are the same as an intact node's, so
either all are ready or none is, and with none a load balancer takes no write until S3 is back. A rollout takes one more node and stops, so one copy is left.
The order of the stops was considered as evidence: it says nothing if the bucket is emptied while the site is down.

**The rule.** One probe was answering two questions. No node is now ready before it has seen its bucket, and load balancers ask `/-/serving`.
That deleted the count of starts, the call `admin.outage` and the stored `OnlyRefused`, about 190 lines. A node of 0.6.0 takes the missing call for silence, and so stays unready too.

**Cost.** Whoever routes by readiness, as a plain Kubernetes Service does, takes no writes if the whole site restarts while S3 is away.

**Tests.** `TestAnEmptiedBucketIsWaitedForInASiteThatRestartsWhileS3IsAway` lost its mark. Six stories required such a site to be ready. They now require, in the same time, that it serves and that no node is ready.

**Also covers** `drained-nodes-keep-site-unready`.
