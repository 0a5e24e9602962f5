# Corrected rows could reach 0.7.1 through two restores

- **Found by** an independent test of deleting series, before any release had it.
- **How it showed.** One cluster deleted series and took corrected rows. Its backup was restored into a second, whose backup was restored into nodes of 0.7.1. That exited 0, and their exports lacked the corrected rows with no warning.
- **Cause.** Corrected rows name their deletion, which 0.7.1 cannot read. A manifest shut that release out only if the cluster's rules had a deletion of series. A restore brings the rows and no rule.
- **Fix.** Every backup at cluster version 8 has manifest 2, and such a cluster refuses the commands of 0.7.1. The upgrade already had the new commands installed before its finish.
  Having control note that a restore had brought such rows would have spared old scripts, but needs one more record that outlives a rebuild, and a salvage brings such rows too.
- **Test.** `TestCorrectedRowsNeverReachThePreviousRelease`.
