# Slow evaluations kept the places for long series, large scans and large pages

- **Found by:** an independent test of fairness.
- **Showed as:** with 1 GiB, a series is long from 524,000 rows. A query of one waited up to half a minute beside three of another tenant's graphs of `quantile_over_time` over a week.
  A few tenants with such graphs of ordinary series likewise kept every place for large scans and pages.
- **Cause:** those places bound memory, so they are few, and each is kept until its page ends. A page ended by the rows that it had decoded. But where windows overlap, each row is looked at thousands of times.
- **Fix:** a page also ends by the points that it has looked at. A slice of keys that is too slow by itself, such as one series, ends the scan with `ErrSlow`. The asker then takes
  those keys a stretch of steps at a time, with a quarter as many steps at each try. Tenants that wait for such a place take turns: by use alone, one whose work is done on other nodes would always go first.
  Rows that the asker evaluates itself leave their room once they are charged. And some room is kept for reads that have met a large page, since the others take theirs in case, and may then be slow in a match or on S3.
- **Also found:** `rate` adds up a window's resets, and a gauge has one at every other row. That loop had no pause. It has now.
- **A first fix** cut no plan of 16 steps or fewer. An independent test showed that those take as long if each step sorts its window (`TestAFewStepsThatSortAreCutToo`).
- **Cost:** each stretch polls, and decodes its rows, again. A message gains an optional field, so an older asker or replica goes on as before.
- **Rejected:** more places, which would take more memory and only need more tenants to fill. Breaking off the slow scan, which a steady stream of quick ones would starve.
- **Tests:** `TestSlowEvaluationsLetOtherTenantsReadBetweenTheirPages`, `TestStretchesOfStepsChangeNoResultAndNoCount`, `TestSlowReadsOfSmallPagesLeaveRoomForALargeOne`, `TestTenantsTakeTurnsAtPlacesThatBoundMemory` and `TestALongEvaluationEndsWithItsCaller`.
  The first replaces an expected failure that asked for a second place.

Three nodes of 1 GiB shared three cores, in one run of each build. Each slow tenant kept three graphs of 10,000 steps running.

| | 6b15ecc6 | With the fix |
|---|---|---|
| A graph of a long series, which takes 0.13 s, beside one slow tenant | 15 s | About 0.2 s |
| A graph of 60 series, which takes 0.12 s, beside five | No answer in 60 s | About 0.4 s |
| CPU of a slow graph of 1,000 steps by itself: one long series | 3.8 s | 3.7 s |
| The same of 60 series, whose pages used to be hedged | 9.8 s | 4.3 s |
