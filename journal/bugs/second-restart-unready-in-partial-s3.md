# A second restart of the site in a partial outage of S3 left no node ready

It came with the fix of [s3-unreadable-part-never-repaired](s3-unreadable-part-never-repaired.md).

- **Found by** an independent test of that fix.
- **How it showed.** S3 failed a third of the parts. The site restarted and was ready in 18 s. It restarted again, and no node was ready in 75 s.
- **Cause.** The first start stored that it was refilling, but not that this rested on S3's refusals alone. The second therefore did not count towards a common outage.
- **Fix.** That is stored beside the refill, and any other loss clears it. Such a start watches for the outage although its sample no longer has the quarantined parts.
- **Cost.** An optional key in the index's `meta`. A refill that b277ae0 stored lacks it, so an upgrade in the midst of such an outage still waits for S3.
- **Tests.** `TestASiteThatRestartsTwiceWhileS3FailsSomePartsServes`, `TestANodeThatLosesPartsWhileS3FailsOthersIsNotReadyWithTheSite`.
