# A graph of a join had wrong values for a run of steps

- **Found by** an independent test of queries. It came with the fix of [join-of-sum-refused](join-of-sum-refused.md), and was in no release.
- **How it showed.** The repeated side of a join had a sum of histograms and `max_over_time((load - load @ start())[61m:1m] @ end())`. With 32 MiB for queries, 15 of 481 steps had the count NaN, in a 200.
- **Cause.** The engine reads an `@` within a subquery at the wrong time if it begins at that subquery's first step. Stretches avoid that step. The runs of steps for which sums are computed first did not,
  which was harmless while no subquery was left to the engine. Stretches of one step did not avoid it either.
- **Fix.** Both are cut by `nextStretch`, which now makes a stretch longer if no shorter one ends at a safe step. The added steps are charged. [A later fix](at-first-step-mixed.md) replaced this.
- **Cost.** Such a query gets a 422 if one step fits and two do not.
- **Went wrong.** Calling `nextStretch` as it was left the wrong value wherever sums are computed one step at a time.
- **Test.** `TestSumsThatAreComputedFirstDoNotMoveAnAt`.
