# A bucket with a pack could not move to S3

**Found by** an independent test of the operator's tools.

**How it showed.** The node refused a complete copy for lacking every packed part.

**Cause, fix and cost** are those of [pack-deleted-on-s3](pack-deleted-on-s3.md).

**Test.** `TestPacksOnS3`.
