# A join over series that a subquery makes took a node past its budget

- **Found by** an independent test of queries. It came with the fix of [histogram-sum-underestimated](histogram-sum-underestimated.md), and was in no release.
- **How it showed.** A graph of `sum(count_over_time(count_values("v", queue)[5h:1m] @ end()) * on() group_left latency)` over two stored series took a node with 256 MiB to 372.
- **Cause.** A join was charged one copy of a histogram for each stored series of its many side. `count_values` and `group_left(label)` make several series of one, and a window over a subquery gives them points at the same step.
- **Fix.** The estimate notes such series. Each of them on the many side is charged the largest histogram that the join takes, and a sum of them on the other side is not bounded by its stored series.
- **Cost.** Such queries run in more stretches, or have their subqueries computed first.
- **Test.** `TestAJoinIsChargedForTheSeriesThatASubqueryMakes`.
