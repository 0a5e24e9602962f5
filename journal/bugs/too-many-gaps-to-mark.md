# A backup with over 4,096 gaps on one shard could not be restored

- **Found by** a review of the code.
- **Cause.** Each gap became a mark, and control refuses a record with over 4,096. The restore then gave no row.
- **Fix.** If a shard would get over 2,048, the command joins those that are nearest in time. The same goes for over 1,024 days that are still to come.
- **Cost.** Whole rows between two joined gaps are marked too. A mark that spans days is lifted only by the same backup or a later one.
- **Later.** An independent test of the fix restored 52 tenants one by one from a backup with 85 gaps, and the shard ran out of marks. Control now joins each restore's marks into one when it would refuse.
- **Tests.** `TestABackupWithMoreGapsThanAShardTakesMarksIsRestored`, `TestRestoresOfManyTenantsDoNotRunOutOfMarks`.
- **Also covers** `tenant-restores-run-out-of-marks`.
