# A dropped and erased metric stayed in the metadata

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** Private data was in a metric's name. The metric was dropped and erased, but `/api/v1/metadata` named it for as long as its sender ran.
- **Cause.** Metadata passed neither the tenant's lists nor its deletions.
- **Fix.** For a tenant that has either, the call lists only the metrics that have a row in the last hour. To filter at the write would not do for remote write 1.0, whose metadata has no labels to judge. The entries still take their places in memory.
- **Test.** `TestMetadataNamesNoMetricThatIsDroppedOrDeleted`.
- **Cost.** For such a tenant the call makes one look-up of names, and fails if that does.
