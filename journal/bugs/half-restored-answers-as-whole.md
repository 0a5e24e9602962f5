# Queries during a restore were short, and not marked

- **Found by** an independent check of clients' records.
- **How it showed.** A count of 160,000 rows gave 26 different unmarked answers while they were restored. A restore that was killed left that for good.
- **Cause.** Nothing recorded that more rows were to come.
- **Fix.** Before its first block, a restore into another cluster [marks](gaps-not-restored.md) the days and keys that the cluster lacks, and waits until two members of each shard have that record. It lifts the marks as days are completed. `restore --abandon` ends one that will not be run again.
- **Cost.** Answers are partial during a restore, which now needs control. Each day is compared twice, and the shards get a new epoch once a minute.
- **Test.** `TestRowsThatHaveNotComeAreMarked`, `TestOnlySelectedRowsThatTheClusterLacksAreMarked`, `TestAMarkReachesEveryQueryBeforeARestoreGoesOn`, `TestAMarkOutlivesControlsDataUntilItsRestoreIsAbandoned`.
- **Tried first.** Telling the members of the writes before giving them was rejected on paper: every day to come would be a hole that refuses queries, and a doubt has no writes to tell of.
