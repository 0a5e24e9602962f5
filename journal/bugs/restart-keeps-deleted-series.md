# After a restart, a deleted group's series are never marked stale

**Found** by an independent test of rules.

**How it showed.** A node restarted just after a deletion, and its groups' series stayed current for five minutes.

**Cause.** Only the last evaluator knew the series.

**Fix.** The member that the group falls to finds them in the rows, for any deletion of the last hour. A takeover does the same for removed rules, and refused markers are tried again.

**Cost.** A start reads the rows of the groups that were deleted in the last hour.

**Test.** `TestADeletedGroupsSeriesEndThoughItsEvaluatorRestarts` and `TestARemovedRulesSeriesEndThoughItsMarkersAreRefused`.
