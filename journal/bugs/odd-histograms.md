# Odd native histograms gave wrong sums

- **Found by** a review of the code, and a property test that adds up histograms which Prometheus finds valid.
- **How it showed.** A sum had counts in the wrong bucket, or its buckets had fewer observations than its count.
- **Cause.** Prometheus's validation lets through more than its addition can take.

| Histogram | What the addition does | Now |
|---|---|---|
| A bucket index near ±2³¹ | Subtracts indexes in 32 bits. The reduction of schemas 9 to 52, and OTLP's offsets, overflowed too | Beyond ±2²⁰ it is rejected, and a stored one fails a query by name |
| An infinite zero threshold | Drops the buckets beyond all floats | Likewise |
| A span with no bucket | Adds to the next span's bucket, or panics | A query drops the span |
| A bucket within the zero bucket | Drops it from every term but the first | A query counts it in the zero bucket. OTLP makes such buckets of values under 1e-128, so they cannot be rejected |

- **Fix.** `core/rows/oddhistogram.go`. What is stored and exported does not change.
- **Cost.** The rejections. PromQL shows a histogram of the last kind otherwise than Prometheus does.
- **Rejected.** Allowing only the indexes that a float can have. Those a little beyond add up rightly, and may be stored.
- **Left as in Prometheus.** If two ordinary histograms differ in both schema and zero threshold, its addition can count a bucket both in the wider zero bucket and in the coarser one that straddles it.
  Prometheus's engine on its own storage gives the same, and the manual promises its results. It adds inside the engine, so a fix would take a fork, or a coarser schema for every selected series, which would change right answers.
  An index that overflowed in an earlier release's reduction cannot be told from a true one.
- **Tests.** `TestASumOfUnlikeHistogramsIsAsInPrometheus`, `TestHistogramsThatAQueryTakesAddUp`, `TestAHugeBucketIndexIsRejectedOnEveryWayIn`, `TestAStoredHugeBucketIndexFailsAQueryByName`.
