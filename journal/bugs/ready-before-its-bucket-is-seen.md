# A node whose S3 prefix was emptied was ready, if S3 was away when it started

**Found by** a review of the code.

**How it showed.** It was ready at once. When S3 came back its parts were found missing, which counted as damage, and it stayed ready.

**Cause.** A start judged its bucket once, and a bucket that it could not list passed.

**Fix.** Such a start is not ready until the store has compared its index with the bucket. If that finds damage, it waits for its rows like any start that has
lost them. The disk records that the bucket is unseen, so a restart in between ends nothing.

**Cost.** A rolling restart waits for S3. The node takes writes meanwhile.

**Limit.** If over two thirds of the nodes have started so, as after a power cut, they are ready until S3 answers, or a load balancer would be left with none.
An emptied one is unready from then on. See [unseen-bucket-ready-with-the-site](unseen-bucket-ready-with-the-site.md).

**Tests.** `TestAnEmptiedBucketThatIsAwayAtTheStartIsWaitedFor` and `TestASiteThatRestartsWhileS3IsAwayServes`. `TestANodeRestartsAndTakesWritesWhileS3IsAway`
had waited for readiness, and now requires the reason for its absence.
