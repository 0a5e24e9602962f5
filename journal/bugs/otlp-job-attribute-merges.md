# OTLP points that name their own job share a series with that service (no bug)

- **Found by:** an independent test of the change that reserved source labels.
- **Shows as:** a point with `job="shop"` and no `service.name`, and one of the service `shop`, are one series if nothing else differs. The same holds for `instance`.
  The first also missed the documented join with `target_info`, which had no `job`.
- **Cause:** the labels do not say whether `job` came from the resource or from the point.
- **Fixed:** the join. `target_info` is written for each job and instance that the points have (`TestPointsThatNameTheirJobHaveTheirTargetInfo`).
  At first each had a row every 150 s between its points, so an independent test got a 413 for 300 instances with two points a month apart. Those now have rows only at their points
  (`TestTargetsThatPointsNameHaveTargetInfoOnlyAtTheirPoints`).
- **Made and undone:** such points gained `otel_own_labels="job"`, which kept all sources apart. But every sender that names its own job, as the manual allows, would have started new series
  at the upgrade, and far more do that than collide. The history checker, which is such a sender, failed.
- **Fixed too:** a request that has both. The point that names its own job or instance is rejected as `bad_labels`, whichever comes first, and the reply says to set `service.name`
  (`TestTwoSourcesOfOneRequestNeverShareASeries`). That costs a hash for each series, in requests with both kinds of resource.
- **Why the rest cannot be fixed:** take two clusters. The service has written `calls{job="shop"}` to one, and the other sender the same values to the other. Their disks hold the same
  bytes, since no release stored where a label came from. Now each gets the same request from the service. The first must add it to that series, or a stored series loses its labels.
  The second must not, or two sources share one. No program can do both, whatever it looks up.
- **Not tried:** that proof covers series that are stored already. New ones could record their kind, but each first write would then have to ask the series' shard, and every past day, whether it is new.
- **Settled:** Prometheus also keeps a point's own `job` if the resource has none, and so merges these series. Both values are kept, and the manual states the rule. Nothing changes.
- **Test:** `TestPointsThatNameAJobAreOfThatService` sends two requests, and requires one series with both values.
