# A NaN zero threshold made queries spin for good

- **Found by:** an independent test of the write paths.
- **Showed as:** queries that never ended, and kept their turns from other tenants.
- **Cause:** Prometheus's validation accepts it, and its addition loops until two thresholds are equal.
- **Fix:** such a histogram is rejected. One that is stored already fails a PromQL query with a 422 that names the series, and is still exported.
- **Cost:** None.
- **Test:** `TestAHistogramWithANaNThresholdIsRejected`, `TestAStoredNaNThresholdFailsAQueryByName`.
