# Over a pair, a histogram that became a gauge counted as a reset

- **Found by:** loading Prometheus's PromQL corpus as identical twins.
- **Showed as:** `histogram_count(rate(h[5m]))` of 3,539 and not 10, across the row at which the series gained the gauge hint.
- **Cause:** where only counts and sums are asked for, a pair dropped the buckets of gauge rows and kept those of the others, so the buckets seemed to vanish. The engine drops them from every row.
- **Fix:** a pair drops them from every row too, and marks resets as the engine does.
- **Cost:** none.
- **Test:** `TestUpstreamCorpusOnTwins`.
