# One missed scrape of a pair's leader can be filled with two rows (open)

- **Found by** an independent test of queries.
- **How it shows.** The leader misses two of 20 scrapes and its twin none, and `count_over_time` is 22. The manual allows [one row more or fewer](../../docs/pairs.md#which-rows-a-query-sees) in a window.
  One such gap is enough to be two above the twin, if jitter also puts a row of the leader just inside both edges of the window.
- **Cause.** A gap takes the twin's rows that are over half an interval from both its ends (`findPatches`). If the twins scrape half an interval apart, to within their jitter, two rows can pass that test.
  Each such gap adds one. `runs` changes the leader when the switches have lost rows, but not when they have gained some.
- **Why it is open.** A gap's rows would have to be limited by its length, which also changes where counters switch. No fix was tried.
- **Test.** `TestKnownAGapGetsNoMoreRowsThanItLacks`, which is expected to fail.
