# A part that S3 could not give was never repaired, and counted as a copy

- **Found by** an independent test of S3.
- **How it showed.** One bit flipped on MinIO's own disk, and it failed every read of that object. Each scrub failed, but status kept `three_copies`. After the same on a second node,
  `ok-to-stop` let the third go, and 2,400 rows were lost.
- **Cause.** Only a 404 or an archived object said anything of one object. Every other error was taken for an outage.
- **Fix.** After a failed read the node reads as many bytes of an object that it has lately read, written or listed. If that works, the error is like a disk's:
  the part is checked, and is damaged if that repeats eight times. It is kept, and taken back if it can be read again. A salvage from S3 goes around such an object in the same way.
  Suspects are now checked beside the deletion of garbage, which an object that hangs would have held up for minutes.
- **Cost.** One more request after a failed read, or up to eight if those fail too. A node whose parts all fail has no such witness until its next flush, and counts as cut off from S3 until then.
- **Went wrong.** An independent test of the fix restarted a site while S3 failed a third of the parts. Every node had then lost rows, and none was ready. Such a start now counts towards a common outage,
  in which it is ready as if it had kept running (`TestASiteThatRestartsWhileS3FailsSomePartsServes`, `TestOneNodeThatRestartsWhileS3FailsSomePartsIsNotReady`).
- **Tests.** `TestAnObjectThatS3AlwaysFailsToGiveIsRepaired`, `TestAServerThatFailsManyReadsDamagesNoPart`.
- **Also covers** `site-unready-in-partial-s3-outage`.
