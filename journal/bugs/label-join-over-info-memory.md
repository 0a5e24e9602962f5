# The labels that `info` adds were not charged for

- **Found by:** a review of the code.
- **Showed as:** a `label_join` over `info` took a node of 256 MiB to 430.
- **Cause:** a query is admitted before `info` has read its series.
- **Fix:** once it has, and before it adds a label, the estimate is made again with them and the difference is charged.
- **Cost:** none beyond that estimate.
- **Test:** `TestEveryLabelThatAQueryMakesIsCharged`.
