# A node that returned with a bad part had the last good copy deleted

**Found by** an independent test, on real processes.

**How it showed.** A keeper died and was rebuilt. One part then rotted on it, and on the two other keepers. When it returned, its successor deleted the only good copy, and 200 rows were lost while status said `three_copies`.
The same happened to a frozen node whose files had gone, and when a stand-in handed an open day back.

**Cause.** Both ways of giving up a copy compared only the owners' indexes.

**Fix.** All three owners [read their copies back](../reading-back.md) first. Two local deletions had the same flaw, and now read what replaces the file: that of a covered part, and that of a quarantined one.
A release of open days also asks again if its confirmation is over six seconds old.

**Cost.** Each hand-over and move reads its rows on three nodes, and the fourth copy stays until then.

**Tests.** `TestAKeeperThatReturnsWithRotCostsNoGoodCopy`, `TestAKeeperThatThawsWithoutItsFilesCostsNoGoodCopy`, `TestAStandInHandsNoDayBackToRottenParts`, `TestAStandInHandsNoDayBackToARottenLog`, `TestReturnSeeds`,
`TestAPartIsNotDroppedForAnOlderOneThatHasRotted`, `TestAQuarantinedFileStaysIfWhatReplacedItHasRotted`.
