# A backup amid a restore turned pending marks into a lasting loss

- **Found by** an independent test of the fixes to backups.
- **How it showed.** A restore into a rolled-back site was interrupted, and the next backup was restored. All rows were there, and answers stayed partial.
- **Cause.** That backup lists the pending marks as gaps, which [its restore](rollback-restore-marks-too-little.md) marked as lacking under its own, later id.
- **Fix.** In its own site they stay pending, under [the first restore's id](older-restore-ends-unended-marks.md). So the first restore, run again, ends them, as does `--abandon`.
- **Cost.** None.
- **Test.** `TestABackupAmidARestoreLeavesNoLastingMark`.
