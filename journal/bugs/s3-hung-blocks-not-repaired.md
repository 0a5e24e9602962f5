# A part whose footer S3 gives, and many of whose blocks it fails, long goes on counting as a copy

Open.

- **Found by** an independent test of storage on S3.
- **How it showed.** S3 served the last fifth of a 21 MB part, and hung or failed on the rest. After six minutes of queries the part was not set aside, and status had `three_copies`. A second bad part could wait behind it. Answers were right.
- **Causes.** A scan opens each part's first block early, and left a failure to recur when it read that block. After a hedge it never did, so nobody heard of a hang. And the check of a file waits out the failure of every block, up to 30 s each, and records nothing before its end. No check of another file that a read has failed on starts meanwhile.
- **Fixed.** The scan reports that failure. So a hang now starts the long check, as an error always did.
- **Tried and undone.** The check read from each end up to the first block that S3 refused, and took those between for unreadable. That [made false holes](s3-two-bad-blocks-make-hole.md). Giving up all after the first refusal would too.
- **Not tried.** Recording each block as it fails, while the check goes on.
- **Tests.** `TestKnownManyBlocksThatS3HangsOnAreSoonSetAside` is expected to fail. `TestAReadThatFailsAfterItWasHedgedHasItsPartChecked` covers the scan.
