# A node took minutes to stop if S3 had just fallen silent

**Found by** an independent test of deployments.

**How it showed.** SIGTERM came as a merge's inputs were being deleted. The node stopped after 240 s.

**Cause.** A stop first ended the watch that marks a bucket as away and ends its reads. Each deletion then waited 30 s for the bucket's label, also after its context had ended.

**Fix.** The watch runs until the store is closed, and no deletion begins once its context has ended.

**Cost.** None. The next start deletes what is left.

**Test.** `TestAStopDoesNotWaitForABucketThatHasJustFallenSilent`.
