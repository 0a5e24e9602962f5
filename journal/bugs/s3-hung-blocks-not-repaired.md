# A part whose footer S3 gives, and many of whose blocks it fails, long went on counting as a copy

- **Found by** an independent test of storage on S3.
- **How it showed.** S3 served the last fifth of a 21 MB part, and hung or failed on the rest. After six minutes of queries the part was not set aside, and status had `three_copies`. A second bad part could wait behind it. Answers were right.
- **Causes.** A scan opens each part's first block early, and left a failure to recur when it read that block. After a hedge it never did, so nobody heard of a hang. And the check of a file waits out the failure of every block, up to 30 s each, and records nothing before its end. No check of another file that a read has failed on starts meanwhile.
- **Fixed.** The scan reports that failure. So a hang now starts the long check, as an error always did.
- **Tried and undone.** The check read from each end up to the first block that S3 refused, and took those between for unreadable. That [made false holes](s3-two-bad-blocks-make-hole.md). Giving up all after the first refusal would too.
- **Tried and dropped.** Reading 32 blocks at once. The check still took over 11 minutes.
- **The rule.** Unconfirmed is no copy. The harm was never the slow check but the "safe" meanwhile. From a failed read until its check ends, `Store.Unconfirmed` is true, and the roll call has the node as unchecked, as after a start.
  It uses a field that 0.6.0 has, so an old node's status honours it. Each suspect has a task of its own, up to 16, and a check that meets an outage waits for its end.
- **Cost.** One passing error takes all of a node's copies out of the count for as long as its part takes to read. Counting by part would need a second kind of extent in every survey.
  The repair itself is no faster: 50 hung blocks still take 25 minutes to set aside.
- **Tests.** `TestManyBlocksThatS3HangsOnSoonStopCounting` replaces the expected failure, which asked for the blocks to be set aside in three minutes. It requires that the part stops counting within 70 s, and never counts again before they are.
  Also `TestCopiesDoNotCountWhileAFailedReadIsChecked`, `TestOneHungCheckHoldsUpNoOther` and `TestAReadThatFailsAfterItWasHedgedHasItsPartChecked`.
