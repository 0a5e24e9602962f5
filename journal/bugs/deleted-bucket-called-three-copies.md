# Status said `three_copies` after the bucket was deleted

**Found by** an independent test, on real processes.

**How it showed.** Three keepers shared a bucket on S3, which was deleted. Queries of the history got a 503, and status said that every row had three copies.

**Cause.** The census counted a node whose bucket was away, [so as not to alarm](../s3-away.md) during an outage. A deleted bucket and revoked keys look like an outage that never ends.

**Fix.** Such a node's copies count for nothing: not for status, and not for another node's readiness. The status page had always promised that.

**Cost.** `three_copies` is false during every outage of S3, and a node with a new disk is not ready while rows that it waits for are only in buckets that are away.

**Test.** `TestNoCopyCountsWhileItsBucketIsAway`.
