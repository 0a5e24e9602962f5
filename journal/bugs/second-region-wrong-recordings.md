# A second region recorded wrong rows, and fired false alerts

- **Found by** an independent test.
- **How it showed.** Between two rounds the second region recorded a frozen value, 988, where the first had 977 down to 937. The larger value won for good.
- **Cause.** The first restore brought the rule groups, and the cluster ran them on rows that ended at the backup.
- **Fix.** Another cluster gets rule groups only from a restore with `--from 9000-01-01`, which the steps for a lost site now have.
- **Cost.** A runbook for a lost site needs that second command. Without it the new cluster has no rules, and only the restore's report says so.
- **Test.** `TestARestoreReportsGroupsAndLimitsApart` and `TestARestoreThatLeavesOutGroupsEndsNoMarkOfThoseThatCameBefore`.
