# Two blocks that S3 failed cost all the blocks between them

- **Found by** an independent test of the fix for [hung blocks](s3-hung-blocks-not-repaired.md). No release had it.
- **How it showed.** On each of three nodes S3 failed two blocks of a 21 MB part, different ones on each. Every row had two sound copies, yet a hole opened and stayed, and queries were refused. A last copy served far fewer rows than it had.
- **Cause.** To save time, the check of a file took the blocks between the first and the last that S3 refused for unreadable, without reading them.
- **Fix.** That is undone. The check reads every block, and sets aside only those that fail.
- **Cost.** The check of a part with many hung blocks is slow again, and that bug is open.
- **Test.** `TestGoodBlocksBetweenThoseThatS3HangsOnStayHeld`.
