# One long label made `info` refuse a query that fits

- **Found by:** an independent test of reads.
- **Showed as:** a 422 for memory over 20,000 series, when one target of 2,000 had a label of 6 kB.
- **Cause:** each series was charged for the labels of the largest info series, and for the versions of the target with the most.
- **Fix:** where the argument's `instance` and `job` are the stored ones, both are summed by target. The sum caps the charge until something may repeat a series' labels.
- **Cost:** one hash for each series. After `or`, `count_values`, `histogram_quantiles`, relabelling or a join that copies labels, each series is still charged for the largest.
- **Test:** `TestInfoChargesEachSeriesForItsOwnTarget`.
- **Rejected:** an average for each series. It is no upper bound once a query repeats the long one.
