# A former stand-in kept purged rows in its log, and said that they were gone

No release has this bug.

- **Found by** an independent test on real processes, after reading the release that no longer flushes.
- **How it shows.** A tenant writes while a zone is away, and the zone returns. After `tenants delete --now`, the former stand-in's log still has the rows. Once that segment is no longer open, as after two restarts, `tenants show` says `0 B` with no warning, and `clean_tombstones` answers 204.
- **Cause.** The index learned of a day's tenants only from parts. The eraser drops the log only for a tenant that the node has had, and a segment that is not open is suspected only of those. A release that drops parked writes or heads writes no part. A shipped segment had the same gap for the tenants of which it has only labels.
- **Fix.** A release lists the tenants of what it drops, and an adoption those that its segment spells out. For parked writes that takes an edit of its own, when there are new tenants.
- **Not chosen.** Suspecting every log of every tenant: each deletion would have all nodes flush, and lose the logs that serve repairs.
- **Tests.** `TestRowsThatWereReleasedUnflushedAreFoundInTheLog` and `TestLabelsThatWereShippedWithoutRowsAreFoundInTheLog`.
