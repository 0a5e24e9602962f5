# An S3 bucket could not read packs

**Found by** an independent test of past days.

**How it showed.** Packs filled no hole on S3 and were deleted there, and a bucket with packs could not move to S3.

**Cause, fix and cost** are those of [pack-deleted-on-s3](pack-deleted-on-s3.md).

**Test.** `TestPacksOnS3`.
