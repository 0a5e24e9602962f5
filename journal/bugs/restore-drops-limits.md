# A restore in parts left out the limits without a word

- **Found by:** an independent test of backups.
- **Showed as:** after restores with `--tenant` or `--to`, every row was back and no limit.
- **Cause:** limits are rows of a hidden tenant in the year 9000, and the report had no line for them.
- **Fix:** the plan looks for groups and for limits in the files, and reports each as restored or left out, with the command that brings it.
- **Cost:** a restore reads the footers of that day's files.
- **Test:** `TestARestoreReportsGroupsAndLimitsApart`.
- **Not chosen:** restoring them with every part. A restore of one tenant would then set the limits of all.
