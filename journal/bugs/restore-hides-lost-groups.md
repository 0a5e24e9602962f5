# A restored cluster gave old groups and limits as whole

- **Found by:** two independent tests, of backups and of rules. The other is named `restore-drops-the-doubt-on-rules`.
- **Showed as:** after the restore of a backup with a doubt, rows were marked, and `rules get` and `tenants limits` were not.
- **Cause:** only the query path knew that a doubt covers 1 January 9000.
- **Fix:** `quorum.Doubted` says so for all: queries, a backup's survey, a restore's marks, `verify` and expiry. A backup lists the second gap, so its last copies include that day's files.
  A manifest of 0.7.0 gets the gap when it is read, and so does one with no end. Marks of that day are never joined with others, which would have marked all the future.
- **Cost:** one more gap and mark for each doubt. A cluster that 0.7.0 has already restored gets the mark only if the restore is run again.
- **Test:** `TestABackupListsWhatADoubtCoversOfGroupsAndLimits`, `TestARestoreMarksGroupsAndLimitsForEveryGapThatMayHideAChange` and `TestMarksOfTheLastingDayAreJoinedApart`.
