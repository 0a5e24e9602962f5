# Late rows of a selector's 65th metric do not prolong the wait (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "Late rows begin that wait again", and "the series that recording rules read are watched for late rows" (docs/rule-failures.md). The manual names no limit.
- **Steps:** Send 65 metrics of one job, a row a second each, and record `sum(sum_over_time({job="shop"}[150s]))` every 5 s. Kill two of three nodes for 32 s. Then deliver the backlog of 64 metrics at once, and that of the one whose name sorts last in order, at 1.33 times its pace.
- **Showed as:** From about 45 s after the outage, while late rows still arrive, sums of 140 to 145 are recorded in place of 150. If the slow metric's name sorts first, none is short.
- **Cause, as read:** `metricsOf` in `internal/node/ruler/replay.go` keeps the first `maxWatchedMetrics` names, and passes over the rest. It also lists them only once, so by the code a metric that first arrives in the backlog is not watched either.
- **A possible fix:** Ask one question for all of a selector's metrics, or count a look that leaves some out as blind.
- **Test:** `TestKnownEveryMetricOfASelectorIsWatched`, which is expected to fail.
