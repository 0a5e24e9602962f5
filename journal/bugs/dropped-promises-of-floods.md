# The manual had dropped two promises about floods

**Found by** a comparison of the manuals of 0.6.0 and 0.7.0. They went in a62aa4d2 and 26520ec7, which shortened it. Neither was shown to be broken, and both are back.

| Promise | Test |
|---|---|
| Beside a flood, the other tenants have every request served. | `TestKnownOthersAreServedBesideAFloodOfWrites` and `TestKnownOthersAreServedBesideAFloodOfQueries`, which are new |
| Writes stay within the memory budget, even a million new series. | `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget` |
| Ten times each limit leaves a node serving, and under 1 GiB. | `TestTenTimesEachLimitLeavesANodeServing` |
| Memory grows in proportion to a request's size. | `TestMemoryGrowsInProportionToTheInput` and `TestMemoryGrowsInProportionToTheQuery` |
