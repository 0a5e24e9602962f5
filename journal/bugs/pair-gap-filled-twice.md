# One missed scrape of a pair's leader can be filled with two rows

- **Found by** an independent test of queries.
- **How it shows.** The leader misses two of 20 scrapes and its twin none, and `count_over_time` is 22. The manual allows [one row more or fewer](../pairs.md#windows) in a window.
  One such gap is enough to be two above the twin, if jitter also puts a row of the leader just inside both edges of the window.
- **Cause.** A gap takes the twin's rows that are over half an interval from both its ends (`findPatches`). If the twins scrape half an interval apart, to within their jitter, two rows can pass that test.
  Each such gap adds one. `runs` changes the leader when the switches have lost rows, but not when they have gained some.
- **Fix.** In [the rule that replaced it](../pairs.md#the-second-rule), one missed scrape is not filled, and a longer gap gets no more rows than it lacks.
- **Cost.** `max_over_time` and its like do not see a scrape that only the other twin has.
- **Tests.** `TestAGapGetsNoMoreRowsThanItLacks`, `TestAPairLooksLikeOneAgentThatNeverFails`.
