# A backup between a rollback and its restore dropped the accepted losses

- **Found by** an independent test of backups.
- **How it showed.** A site was put back to before an accepted loss, and its nightly backup ran. The restore exited 0, and answers were short and unmarked. So they were if a site that had been given such marks was put back again.
- **Cause.** A backup took over its predecessor's files, but listed only the losses that the cluster had. And a restore into the same cluster passed over the gaps that came from marks.
- **Fix.** A manifest carries the losses of the one before it that the cluster lacks, until their days are purged or their writes turn up. Every restore marks those, and one into the same cluster also renews the marks that it lacks.
- **A bug in that fix,** from the same test. A restore with `--to` marked only a doubt's rows, and the next backup took its groups and limits for settled. Such a restore marks those too: `TestARestoreOfSomeDaysMarksAllOfAForgottenDoubt`.
- **Cost.** A backup reads one more manifest. Restoring a backup that lists a mark into a cluster that has since lifted it marks those rows again.
- **Left.** A backup by 0.7.0 hands nothing on. Nor is a gap handed on that is only a mark, or only of rule groups and limits: the cluster may have lifted or settled it, which looks the same in a backup's gaps. `TestKnownABackupAfterAPutBackKeepsALossOfGroups` is expected to fail. The outline's `Lost` has settled losses too, and could tell; that was not tried.
- **Tests.** `TestBackupsAfterAPutBackKeepTheLossesThatTheSiteForgot` and `TestASiteThatWasPutBackGetsItsMarksAgain`.
