# Prometheus reported the exemplars of a dropped series as failed

- **Found by:** an independent test with Prometheus 3.
- **Showed as:** errors in its log, and a rising `prometheus_remote_storage_exemplars_failed_total`.
- **Cause:** remote write 2.0 counted dropped rows as written, but not dropped exemplars.
- **Fix:** it counts both.
- **Cost:** None.
- **Test:** `TestDroppedRowsSucceedInEveryProtocolAndUseNoQuota`.
