# A stop waited half a minute for one object that S3 hung on

- **Found by** an independent test of storage on S3.
- **How it showed.** SIGTERM took 24 to 28 s. The exit was clean.
- **Cause.** A read of S3 outlives its task's context, and a stop waits for the task. Only a bucket that was away as a whole had its reads ended.
- **Fix.** A stop ends the reads of parts, and refuses new ones (`EndReads` in `bucket/breaker.go`). They fail as in an outage, so no part is blamed.
- **Cost.** None known.
- **Test.** `TestAStopDoesNotWaitForAPartThatS3HangsOn`.
