# Rows that are sent again stay on the disk, in a part with a long series (open)

- **Found by:** an independent test of [the fix for long series](long-series.md), which caused it.
- **Shows as:** 108, 217 and 321 MiB on each node after the same backfill was run once, twice and three times. A restore of part of a day into the same cluster does the same.
  So did one write of 4.8 MB on a busy machine, which was stored three times, probably by retries. Answers are right, and the bytes stay until the day expires.
- **Cause,** from reading `compact/plan.go`: a part whose longest block is over half of the limit is merged no further, and nothing asks whether two such parts overlap in time.
- **Tried:** nothing in code. Merging two full parts that overlap would collapse only some copies, since retries are cut at different times. A whole fix needs a merge that cuts its output by time, which claims cannot express.
  Undoing the earlier fix would bring back series that cannot be repaired, and merges that kill their nodes.
- **Test:** `TestKnownALongSeriesThatIsSentTwiceIsStoredOnce` is expected to fail.
