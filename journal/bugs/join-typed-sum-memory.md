# A join with `ignoring` over series with `__type__` labels took a node past its budget

- **Found by** an independent test of queries.
- **How it showed.** Two graphs of `rate(hits_total[5m]) * ignoring(pod) group_left sum without(pod)(rate(latency[5m]))` over 300 sparse histograms took a node with 256 MiB to 800, and b277ae0 to 421.
- **Cause.** The estimate knew that functions drop `__name__`, but not that they drop `__type__` and `__unit__`. It found no match between the two sides, and charged the sum as one term.
- **Fix.** It leaves out all the labels that the engine drops with the name, by the engine's own test.
- **Cost.** Such joins are charged as those without these labels.
- **Test.** `TestAJoinIsChargedForSumsWhoseTypeAndUnitAreDropped`.
