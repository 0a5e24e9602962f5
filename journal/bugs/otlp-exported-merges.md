# A renamed OTLP attribute shared a series with its namesake

- **Found by:** an independent test of the change that reserved source labels.
- **Showed as:** under the service `shop`, points with `job="x"` and with `exported_job="x"` were one series.
- **Cause:** the labels did not say which of the two had been sent. `__name__`, `le` and `quantile` had the same fault.
- **Fix:** the point that sent `exported_job` keeps it, and gains `otel_own_labels="exported_job"`. A point with both is still rejected by name.
- **Cost:** those series start anew at the upgrade, under the labels that they had and one more.
- **Tests:** `TestAnAttributeThatDisagreesIsNotItsExportedNamesake` and `TestNoTwoOTLPStreamsShareASeries`.
