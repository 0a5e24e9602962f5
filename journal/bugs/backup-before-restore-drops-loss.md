# A backup between a rollback and its restore dropped the accepted losses

- **Found by** an independent test of backups.
- **How it showed.** A site was put back to before an accepted loss, and its nightly backup ran. The restore exited 0, and answers were short and unmarked. So they were if a site that had been given such marks was put back again.
- **Cause.** A backup took over its predecessor's files, but listed only the losses that the cluster had. And a restore into the same cluster passed over the gaps that came from marks.
- **Fix.** A manifest carries the losses of the one before it that the cluster lacks, until their days are purged or their writes turn up. Every restore marks those, and one into the same cluster also renews the marks that it lacks.
- **A bug in that fix,** from the same test. A restore with `--to` marked only a doubt's rows, and the next backup took its groups and limits for settled. Such a restore marks those too: `TestARestoreOfSomeDaysMarksAllOfAForgottenDoubt`.
- **Other gaps,** which that fix left out, since one that was healed, lifted or settled looks the same as one that was forgotten.
  A settled loss stays in the records, so a loss of groups or limits is handed on unless the cluster has it, or a later one. Marks and unaccepted gaps are handed on while the site is [behind](rollback-restore-marks-too-little.md).
- **Cost.** A backup reads one more manifest. The first after a restart of all of control surveys each shard once more, as does every backup of a site that is behind.
- **Left.** A backup by 0.7.0 hands nothing on.
- **Tests.** `TestBackupsAfterAPutBackKeepTheLossesThatTheSiteForgot`, `TestABackupAfterAPutBackKeepsALossOfGroups`, `TestABackupAfterAPutBackKeepsAPartialOnesGapsUntilTheRestore` and `TestABackupKeepsAMarkThatARollbackTook`.
