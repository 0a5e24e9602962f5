# A rolling restart counts as an outage

**Found** by an independent test of the fixes to rules.

**How it showed.** One alert in six skipped an evaluation. No release had it.

**Cause.** After a roll even the oldest offer is young.

**Fix.** Members hand on since when their shard has been served. After a real outage, a group with an interval of five minutes or more puts its slot off, and does not skip it.

**Cost.** None.

**Test.** `TestARollingRestartIsNoOutage` and `TestAGroupThatIsSeldomDueLosesNoSlotToTheWaitForSenders`.
