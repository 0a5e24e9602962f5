# Late rows of a selector's 65th metric do not prolong the wait

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "Late rows begin that wait again", and "the series that recording rules read are watched for late rows" (docs/rule-failures.md). The manual names no limit.
- **Steps:** Send 65 metrics of one job, a row a second each, and record `sum(sum_over_time({job="shop"}[150s]))` every 5 s. Kill two of three nodes for 32 s. Then deliver the backlog of 64 metrics at once, and that of the one whose name sorts last in order, at 1.33 times its pace.
- **Showed as:** From about 45 s after the outage, while late rows still arrive, sums of 140 to 145 are recorded in place of 150. If the slow metric's name sorts first, none is short.
- **Cause:** A look was a PromQL query for each metric, since `timestamp` refuses series that differ only in their names. It listed 64 metrics, once.
- **Fix:** A look [counts a selector's rows itself](../one-record-of-an-outage.md#seeing-late-rows), whatever their names.
- **Test:** `TestEveryMetricOfASelectorIsWatched`.
