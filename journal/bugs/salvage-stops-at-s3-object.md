# A salvage stopped for good at one object that S3 could not give

- **Found by** an independent test of S3.
- **How it showed.** A former node's bucket had the last copies of eight days, and MinIO failed the reads of one object. Each salvage exited 1 there, and all eight stayed holes.
- **Cause and fix.** Those of [s3-unreadable-part-never-repaired](s3-unreadable-part-never-repaired.md). The seven intact days are now given.
- **Went wrong.** An independent test of the fix damaged the first two objects of the listing, which were the only witnesses. There are now six more, from all over it.
- **Tests.** `TestASalvageTakesOneObjectThatS3RefusesForDamage`, `TestObjectsAreBlamedThoughTheFirstThatAreListedFail`.
- **Also covers** `salvage-stops-at-two-s3-objects`.
