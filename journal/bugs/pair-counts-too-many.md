# A gap that both twins had was taken for the leader's

- **Found by:** an independent test of clients.
- **Showed as:** `count_over_time(ALERTS[1d])` of 329 where the twins had 292 and 282. For a pod in a crash loop, 62 of the 106 resets that each twin saw, which was never released.
- **Cause:** the spare's row at either end of such a gap was filled in, though it was the same scrape at another phase. That added a row each time, and
  a switch at every restart, where the next restart passed for the same one.
- **Fix:** a gap is filled only if the spare shows that the series was there at a scrape which the leader lacks: it has a row well within the gap, or two in a row around it.
  For a counter, two with a reset between show nothing if the leader has that reset too.
- **Cost:** if the leader really misses the one scrape beside a restart, up to two intervals' count before it is lost, in place of one.
- **Limit:** a series that is gone for one twin's scrape and not for the other's looks like a failed scrape, and is filled. So are times that a target gives itself, as cAdvisor does,
  where each twin sees some that the other does not. The count is then nearer to the target's own than either twin's.
- **Tests:** `TestASeriesThatComesAndGoesHasTheRowsOfOneTwin` and `TestAPairSeesEachRestartOfACrashLoop`.
