# A part whose footer S3 gave, and whose blocks it failed, went on counting as a copy

- **Found by** an independent test of storage on S3.
- **How it showed.** S3 served the last fifth of a 21 MB part, and hung or failed on the rest. After six minutes of queries the part was not set aside, and status had `three_copies`. A second bad part could wait behind it. Answers were right.
- **Causes.** A scan opens each part's first block early, and left a failure to recur when it read that block. After a hedge it never did, so nobody heard of a hang. And the check of a file waited out the failure of every block, up to 30 s each, and recorded nothing before its end.
- **Fix.** The scan reports that failure. The check reads from the start up to the first block that S3 refuses, and from the end back to the last. Those between count as unreadable, so it waits at two places at most.
- **What lost.** Giving up all after the first refusal, which would take a whole part for one bad block.
- **Cost.** Good blocks between two bad ones are fetched again, and this copy does not serve them while both ends fail. The file is kept, and is taken back if it can be read before it is replaced.
- **Tests.** `TestBlocksThatS3HangsOnAreSoonSetAside` and `TestAReadThatFailsAfterItWasHedgedHasItsPartChecked`.
