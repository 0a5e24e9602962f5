# A series that either of two groups may have recorded is never marked stale

**Found** by a review of the fix for [takeover-ends-anothers-series](takeover-ends-anothers-series.md).

**How it showed.** After a late row and a takeover or a deletion, the series counted for five more minutes.

**Cause.** Rows name no group, and the late row had taken the series out of the repeated query's answer.

**Fix.** The group watches such a series. Once every rule that may have written it has recorded its next slot, and the series has no later row, it has ended whoever's it was.

**Cost.** After a takeover, a group with such rivals reads their series once or twice more. The marker is stored a few seconds late, with the right time.

**Test.** `TestASeriesEndsThatEitherOfTwoGroupsMayHaveRecorded` and `TestATakeoverSparesTheSeriesOfARivalThatFails`.
