# A node was ready on a new bucket if it had found its parts gone before the swap

**Found by** an independent test of the changes to readiness.

**How it showed.** The bucket's disk failed, a scrub noticed, and the disk was replaced. The node was ready at once with 5% of its bytes.

**Cause.** A missing label counted only together with a missing part, and the index no longer listed any.

**Fix.** A bucket without the label that the disk gave it is enough.

**Test.** `TestANodeIsNotReadyOnANewBucketAfterItHasMissedItsParts`.
