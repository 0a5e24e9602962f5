# The series that a join splits were not counted

- **Found by:** an independent test of the change that brought the estimate.
- **Showed as:** 364 to 439 MiB on a node with 256 MiB, for `on() group_left(version)` over 144 versions in a subquery.
- **Cause:** the estimate let a join at most double its series.
- **Fix:** it multiplies them by the sets of included labels that the other side has for each match. With `ignoring`, or labels that the query makes,
  it still only doubles them.
- **Cost:** None.
- **Test:** `TestTheSeriesThatAJoinSplitsAreChargedFor`.
