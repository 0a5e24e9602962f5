# An OTLP attribute could pass for an absent source label

- **Found by:** an independent test of clients.
- **Showed as:** the documented join with `target_info` had one pod of three, and two sources shared a series.
- **Cause:** an attribute called `instance` or `job` was renamed only if the source had that label.
- **Fix:** `job`, `instance`, `otel_resource` and `otel_scope_*` are reserved even when they are absent, if the resource names a service.
- **Cost:** such an attribute becomes `exported_NAME` at the upgrade, which starts a new series.
- **Test:** `TestAnAttributeNeverPassesForItsSource`.
- **Tried and dropped:** reserving them for every resource renamed the series of senders that put `job` on their points and have no resource.
  Such a point [gains a label](otlp-job-attribute-merges.md) instead.
