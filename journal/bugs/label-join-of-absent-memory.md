# Some labels that a query makes were not charged for

- **Found by:** an independent test of overload.
- **Showed as:** a query of 18 kB that read no series took a node of 256 MiB to 1,068.
- **Cause:** the estimate gave `absent` no labels. It also left out the names of all new labels, the series of `histogram_quantiles` and the labels on the right of an
  `or`, and gave `count_values` 32 bytes where a float can take 327.
- **Fix:** each way of making a label has its bound, in `madelabels.go`.
- **Cost:** a `count_values` is charged about 600 bytes more for each series.
- **Test:** `TestEveryLabelThatAQueryMakesIsCharged`.
- **Not chosen:** charging each label as it is made. Later operators copy it and cannot be made to pay, so the estimate has to be right anyway.
