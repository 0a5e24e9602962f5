# A look-up or query of a long series holds its whole day (open)

- **Found by:** an independent test of [the fix for long series](long-series-memory.md).
- **Shows as:** 330 MiB or more for a list of metric names, and 670 MiB for a query that ends in a 422, on nodes with a budget of 256. One series had 328 MiB in a day.
  A hedge takes the peers as far, so under a container's limit all three can be killed. With the same rows in 50 series the peak is 149 MiB.
- **Cause,** from reading `query/scan/sweep.go`: a task holds one block of each source, and is granted any size. A block is now bounded, but a long series has a source for each of its blocks.
  A look-up reads whole blocks for their labels, and a query decodes them all before its limit is applied.
- **Tried:** nothing. It was found too late for a change to the path of every query.
- **Test:** `TestKnownALookUpOfALongSeriesKeepsToTheBudget` is expected to fail.
