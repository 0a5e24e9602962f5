# A row's fate depended on whether its node could read the limits

- **Found by:** a review of what the manual promises, and the tests of an [earlier fix](limits-that-a-node-cannot-read.md).
- **Showed as:** with two of the limits' three nodes away, a restarted node stored the series that a list drops. The others refused every tenant that had a list, and enforced no limit on series or labels.
- **Cause:** a node kept the limits only in memory, and only that one shard could confirm them.
- **Fix:** each node keeps a copy on its disk, and [trustees](../trustees-of-the-limits.md) confirm it meanwhile. A node that can get no copy takes no write.
- **Cost:** a command fails if over half of the trustees are out of reach. With too few of them, lists still give 503s and those limits still lapse.
- **Test:** `TestTrusteesStandInForTheShardOfTheLimits`, `TestAChangeThatFewNodesHaveIsNotConfirmed`, `TestANodeThatKnowsNoListsStoresNothing`, and `TestLimitsSurviveStorms`.
