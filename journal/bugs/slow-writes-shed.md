# Writes that take two seconds are shed as in an overload (R34, partly fixed)

- **Found by:** a review of the records.
- **Showed as:** with every peer 2.2 s away, a router saved 352 of 1,200 requests, though the cluster could save all. The rest got a 503 before any row was stored.
- **Cause:** a router keeps 24 requests under way whatever they take, and kept more only while they took under 2 s. It could not tell 24 requests that are each slow from 24 that queue for a replica.
- **Fix:** the window may grow to a quarter more than what a request takes that began alone, up to 2.75 s. At 3 s links stop.
- **Left open:** a router that is never idle has no such request.
- **Failed attempts:** both made `TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput` fail, with requests that were taken on and timed out. That is the worse fault.
  1. Going by the quickest request. In an overload that has queued too.
  2. Letting a window of 24 slow requests empty once a minute, so that one begins alone. That cured the busy router. But in an overload the window then refills at once, even if it is held at 24 for six seconds.
- **Tests:** `TestWritesThatTakeTwoSecondsAreNotHeldBack`. `TestKnownWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong` is expected to fail.
