# A merge or `verify` of series with long labels passed the budget

- **Found by:** a review of what a merge holds, and then a run.
- **Showed as:** 600 MiB for a merge and 750 for `verify`, with a budget of 256. There were 100,000 series with a label of 3 kB that differed only at its end, in 4 MiB of parts.
- **Cause:** both size their steps in stored bytes, and kept every block's labels expanded until the step ended. Such labels compress a hundredfold.
- **Fix:** both let go of a block once its last series is done, and `verify` expands labels only as it reaches them. Its replies of rows count labels too.
- **Cost:** none.
- **Result:** 83 and 97 MiB.
- **Test:** `TestKnownAVerifyAndAMergeOfLongLabelsKeepToTheBudget`.
