# A node whose bucket was empty was ready at once

**Found by** an independent test of the core.

**How it showed.** Three nodes got an empty `--bucket` in turn. Each was ready after 0.1 s, and the saved rows were a hole.

**Cause.** Only the index decided whether a start had lost rows. Missing parts were damage, which never affects readiness.

**Fix.** A start has also lost rows if the bucket lacks its label, or more than one listed part. That covers an old copy of the bucket. The wait is that of
[ready-before-late-rows](ready-before-late-rows.md).

**Limit.** One missing file in a labelled bucket is still only damage. A start while S3 is away [looks later](ready-before-its-bucket-is-seen.md).

**Test.** `TestANodeWithAnEmptyOrOldBucketIsNotReady`. `TestRotAndMissedWritesLeaveANodeReady` had emptied a bucket, label and all, and required the node to be
ready. It now deletes the one part.
