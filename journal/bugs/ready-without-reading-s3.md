# A node was ready although it had read none of its parts

- **Found by** a review of the code, and by an independent test of S3.
- **How it showed.** MinIO listed a node's objects and failed every read of them. The node was ready in 0.2 s, and a rollout on readiness lost every row.
- **Cause.** The [spot check](damaged-bucket-ready.md) counted only damage, so a read with any other error passed. It also skipped a block of over 1 MiB.
- **Fix.** If most reads get no answer, the check is repeated. The node waits as for a bucket that was away at its start, so a whole site that restarts in such an outage is still ready.
  A part that has only large blocks has its smallest read, in pieces.
- **Cost.** That block's read delays readiness.
- **Tests.** `TestAStartIsNotReadyIfS3ListsItsPartsAndGivesNone`, `TestASiteThatRestartsWhileS3GivesNoPartServes`, `TestASpotCheckReadsAPartThatHasOnlyALargeBlock`.
