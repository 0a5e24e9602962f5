# Points in early versions of OTLP were dropped or merged, with a 200

- **Found by:** an independent test of clients, and a review of the code.
- **Showed as:** a plain 200 and no rows, for `int_gauge`, `int_sum`, `int_histogram`, and JSON's `instrumentationLibraryMetrics` and `doubleGauge`. Points with `labels` in place of `attributes` lost them, and became one series.
- **Cause:** those fields are gone from the schema, and the decoder skips what it does not know.
- **Fix:** a request that has something in one gets a 400 that names it. A metric with no data of any known type counts as one `untranslatable` point.
  Points whose times are out of range were not affected: `partial_success` counts them, and they get a 503 while the time is in doubt.
- **Cost:** one more pass over the body. Such senders must be upgraded.
- **Went wrong:** the first fix also refused senders that copy each attribute to `labels`, which lose nothing. An independent test found that. Now an old field is refused only if it has more entries than its successor.
- **Test:** `TestPointsOfAnEarlyOTLPAreNeitherDroppedNorMerged`.
