# Corrected rows can reach 0.7.1 through two restores

- **Found by** an independent test of deleting series. It is open.
- **How it shows.** One cluster deletes series and takes corrected rows. Its backup is restored into a second, whose backup is restored into nodes of 0.7.1. That exits 0, and their exports lack the corrected rows with no warning. The rows are stored, and PromQL counted them.
- **Cause.** Corrected rows name their deletion, which 0.7.1 cannot read. So a manifest shuts that release out if the cluster's rules have a deletion of series. A restore brings the rows and no rule.
- **Ways to fix it.** A restore could have control note that the cluster has such rows, in a record that outlives a rebuild. Or every backup at cluster version 8 could shut 0.7.1 out, which would stop scripts that still run its commands.
- **Test.** `TestKnownCorrectedRowsReachThePreviousReleaseThroughTwoRestores`.
