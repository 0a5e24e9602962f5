# OTLP points that name their own job share a series with that service (open)

- **Found by:** an independent test of the change that reserved source labels.
- **Shows as:** a point with `job="shop"` and no `service.name`, and one of the service `shop`, are one series if nothing else differs. The same holds for `instance`.
  The first also missed the documented join with `target_info`, which had no `job`.
- **Cause:** the labels do not say whether `job` came from the resource or from the point.
- **Fixed:** the join. `target_info` is written for each job and instance that the points have (`TestPointsThatNameTheirJobHaveTheirTargetInfo`).
  At first each had a row every 150 s between its points, so an independent test got a 413 for 300 instances with two points a month apart. Those now have rows only at their points
  (`TestTargetsThatPointsNameHaveTargetInfoOnlyAtTheirPoints`).
- **Made and undone:** such points gained `otel_own_labels="job"`, which kept all sources apart. But every sender that names its own job, as the manual allows, would have started new series
  at the upgrade, and far more do that than collide. The history checker, which is such a sender, failed.
- **Why no fix keeps both sides' labels:** both have the same stored labels today, and a node sees one request at a time. To differ, one side's must change whether or not the other exists.
  Refusing a clash within one request would miss two senders.
- **Test:** `TestKnownPointsThatNameAJobAreNotThatService` is expected to fail.
