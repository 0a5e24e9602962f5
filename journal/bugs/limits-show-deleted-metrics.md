# `status/limits` showed a purged tenant's metrics

- **Found by:** an independent test of deletions.
- **Showed as:** the names and counts stayed for 20 minutes, also after the tenant was reopened.
- **Cause:** the counter's set of series heard of no deletion.
- **Fix:** each request to a counter carries the floor of the tenant's annex, which only a final deletion raises. A higher one empties the set. While a tenant is deleted, the call has no count.
- **Cost:** none. A counter of 0.7.0 keeps its set.
- **Test:** `TestNoRouteShowsWhatAFilterOrADeletionHides`.
