# A restore could not tell whether its own site had been rolled back

- **Found by** an independent test of backups.
- **How it showed.** After a rollback, a restore marked neither the backup's open doubts nor its damaged blocks. An export gave 20 of 5,020 rows as whole.
  With no rollback, a restore brought back a mark that the cluster had lifted, and nothing ended it.
- **Cause.** A restore into the same cluster relied on the cluster to know which writes it lacks, and took every mark that it lacked for forgotten. The first is false after a rollback, and the second without one.
- **Fix.** A site is *behind* if control has begun another tenure, and the members do not know of some writes that the backup has. It is then marked as another cluster is: for gaps, for damage and for the days to come.
  Otherwise it gets only the accepted losses that it lacks. Any restore lifts the marks whose very writes it gives.
- **Cost.** Restoring a site that is behind needs control. A `restore` token may now ask which writes the members know.
  Writes that a doubt took look like a rollback if all of control has restarted too, so a partial backup's gaps are then marked.
- **A bug in that fix,** from the same test. A later backup listed the mark of a damaged file without its writes, so the restore that gave them renewed it. It lists them now: `TestARestoreRenewsNoMarkOfWritesThatItGives`.
- **A site that lacks no write.** If it had all of a partial backup's writes, it looked like one whose doubt was dismissed, and was not marked.
  A manifest now has control's eras and epoch, and a site is behind too if its control went on from an earlier epoch: `TestASiteThatWasPutBackIsMarkedThoughItLacksNoWrite`.
  The cost is that a control which alone was put back counts too, so an earlier partial backup's gaps are then marked.
- **Left in 0.7.1.** Backups of 0.7.0 and earlier have no eras, so nothing tells the two apart.
  Nor do the eras tell once control has been rebuilt, or all of it has restarted eight times.
- **Tests.** `TestASiteThatWasPutBackIsMarkedForWhatItsRestoreHasNotGiven` and `TestASiteThatWasPutBackGetsItsMarksAgain`.
- **Also left then.** If the whole backup is restored, and then a new one is made and restored, the gaps of the partial one between them are not handed on.
- **Ended by** [marks that end on evidence](../marks-end-on-evidence.md): `TestADoubtIsMarkedInASiteThatHasAllOfItsBackupsWrites`.
