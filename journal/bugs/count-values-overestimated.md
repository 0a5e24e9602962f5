# A subquery was refused for memory that it would not take

- **Found by:** independent tests of the change that brought the estimate. It was never released.
- **Showed as:** a 422 for `count_values` of a `rate` in a long subquery. Later also for `count_over_time((up == 0)[7d:1m])` over 15,000 short-lived pods, which takes 15 MiB.
- **Cause:** the bound cannot tell what a filter, a made label or `count_values` will give. Stretches make that harmless for a graph, but a subquery was never cut into them.
- **Fix:** if one step would take over a quarter of the memory, its subqueries are computed first, in stretches, and charged for the points that they have.
  If those of a graph do not fit, it is tried with an eighth of its steps at a time.
- **Cost:** a subquery that is too large is refused only once it has filled the budget.
- **Tests:** `TestASubqueryIsChargedForThePointsThatItHas` and `TestASubqueryThatIsComputedFirstGivesTheSameAnswer`.
