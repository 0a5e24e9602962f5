# Equal values raised the warning of conflicting values

- **Found by:** reading the comparison behind the warning, which the engine and the replicas share.
- **Showed as:** a warning, and a rise of `stemma_query_conflicting_values_total`, for one histogram that was sent twice: with two reset hints, as integers and as floats, or with and without empty buckets. Likewise for two NaNs, and for 0 and -0.
- **Cause:** rows were compared by their bits, but for the start timestamp.
- **Fix:** they are compared as numbers, with all NaNs equal, and histograms by their non-empty buckets. Both rows are still kept and exported.
- **Cost:** two histograms at one time are decoded to be compared, as before.
- **Test:** `TestOnlyValuesThatDifferConflict`.
