# Marks waited for rows that the source had deleted

- **Found by** two independent tests.
- **How it showed.** One series was deleted. No later backup then ended an interrupted restore's marks on that tenant, nor the marks of a healed gap on any earlier day. The restore exited 0.
- **Cause.** Such marks are named after their one backup, since another may be from after an undo. No other backup gave evidence under that name, even in the same place.
- **Fix.** A restore first reads whose marks the cluster has. If its place knows all those backups, the deletions in its newest one stand, and its rows answer for those marks. It reads the marks back at the end, and exits 1 if one is left. [The design](../restores-and-deleted-series.md) has the options.
- **Cost.** Each outline sums up the marks. A node of 0.8.0 does not, so a restore through it does as that release did.
- **Test.** `TestMarkSeeds` and `TestARestoreSaysThatAMarkHasNotEnded`.

This was reported as `mark-outlives-its-rows` and `gap-mark-outlives-its-gap`.
