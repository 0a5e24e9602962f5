# A restart exited if S3 failed its listing

- **Found by** an independent test of fixes to storage.
- **How it showed.** With `503 SlowDown` for listings alone, a node exited with `open store: list ...: SlowDown`. With S3 wholly away it would have started and taken writes.
- **Cause.** A start went on without a listing only if the bucket was away, and only the read of the label decided that.
- **Fix.** For a disk that has used this bucket before, a failed first listing makes the bucket away until one succeeds (`AwayUntilListed` in `bucket/breaker.go`).
  All else is as in any outage: the node takes writes, its copies do not count, and a damaged or old disk waits. A listing that gets a 403 or 404 still ends the start, as does any failure on an empty disk or with a new `--bucket`.
- **What lost.** Going on with reads and without a listing. A part in a pack cannot be found then, and would have been set aside as unreadable.
- **Cost.** A node that started in an outage reads no part until a listing has succeeded, even if reads came back first. A listing that hung [still held a start up](hung-listing-holds-start.md).
- **Tests.** `TestARestartOutlastsFailingListings`, `TestADamagedIndexWaitsForAListing` and `TestOnlyAFirstListingThatFailsAndIsNotDeniedMakesABucketAway`.
