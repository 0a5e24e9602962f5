# OTLP points that named their own job shared a series with that service

- **Found by:** an independent test of the change that reserved source labels.
- **Showed as:** a point with `job="shop"` and no `service.name`, and one of the service `shop`, were one series. The first also missed the documented join with `target_info`, which had no `job`.
- **Cause:** the labels did not say whether `job` came from the resource or from the point.
- **Fix:** such a point keeps `job`, and gains `otel_own_labels="job"`. The same holds for `instance`, `otel_resource` and `otel_scope_*`. `target_info` is written for each job and instance that the points have.
- **Cost:** those series start anew at the upgrade. Of two that collide one has to, since a node sees one request at a time. No label is renamed, so selectors and groups still find them.
- **Tests:** `TestPointsThatNameAJobAreNotThatService`, `TestPointsThatNameTheirJobHaveTheirTargetInfo`, and `TestNoTwoOTLPStreamsShareASeries`, which tries every pair of awkward attributes under every kind of source.
- **Weighed and dropped:** renaming to `exported_job` breaks those senders' queries. Refusing a clash within one request misses two senders.
