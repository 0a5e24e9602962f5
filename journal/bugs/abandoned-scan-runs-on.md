# A query that had timed out kept the replicas busy

- **Found by:** an independent test of queries.
- **Showed as:** four cores busy for 45 s after the last reply.
- **Cause:** a scan looked at its context at every 64th series, and one series of `stddev_over_time(x[30d])` is 400 million points.
- **Fix:** the evaluator looks at it, and yields its turn, after about a millisecond of points.
- **Cost:** None.
- **Test:** `TestALongEvaluationEndsWithItsCaller`.
