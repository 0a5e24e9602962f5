# The series that a join splits were not counted

- **Found by:** an independent test of the change that brought the estimate.
- **Showed as:** 364 to 439 MiB on a node with 256 MiB, for `on() group_left(version)` over 144 versions in a subquery.
- **Cause:** the estimate let a join at most double its series.
- **Fix:** it multiplies them by the most sets of included labels that the other side has for one match. A first fix took the average, and only
  doubled them with `ignoring` or labels that the query makes. Now matching labels that the query has changed or dropped are left out, which can only raise the bound.
- **Cost:** a high bound means shorter stretches.
- **Test:** `TestTheSeriesThatAJoinSplitsAreChargedFor`.
