# One tenant's slow query of a long series holds up another's: open

- **Found by:** an independent test of fairness.
- **Shows as:** with 1 GiB, a series is long from 524,000 rows. A query of one took 0.25 s in a calm, and 26 s beside three of another tenant's graphs of `quantile_over_time` over a week.
- **Cause:** a node has one place for such a scan, and one for such a page on its way. Each is kept while the page is evaluated.
- **Not tried:** a second place would double the largest memory that reads may take. Evaluating a long series a stretch of steps at a time would let others in between.
- **Test:** `TestKnownALongScanDoesNotWaitForAnotherTenants` is expected to fail. It shows only the scan's place.
