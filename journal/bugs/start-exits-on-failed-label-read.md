# A restart exited if S3 failed one read of the bucket's label

- **Found by** an independent test of storage on S3.
- **How it showed.** Behind a proxy that failed requests at random, a malformed 200 for `bucket.owner` ended a start.
- **Cause.** A start probes the label and then reads it. A failed probe made the bucket away, but a failed read after a good probe was an error.
- **Fix.** On a disk that has used the bucket before, any failed read of the label before the first listing counts as a failed probe.
- **Cost.** Such a start goes as in an outage, which the next probe ends. A start on an empty disk still fails.
- **Test.** `TestARestartOutlastsAnyOneFailedReadOfItsLabel`.
