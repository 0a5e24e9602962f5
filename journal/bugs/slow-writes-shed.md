# Writes that take two seconds are shed as in an overload (R34, partly fixed)

- **Found by:** a review of the records.
- **Showed as:** with every peer 2.2 s away, a router saved 352 of 1,200 requests, though the cluster could save all. The rest got a 503 before any row was stored.
- **Cause:** a router keeps 24 requests under way whatever they take, and kept more only while they took under 2 s. It could not tell 24 requests that are each slow from 24 that queue for a replica.
- **Fix:** the window may grow to a quarter more than what a request takes that began alone, up to 2.75 s. At 3 s links stop.
- **A router that is never idle** has no such request. If its 24 requests take too long and [others are refused](dip-sheds-writes.md), it now *dips* to 12 until one of those is saved. That time is on trial: it is dropped
  once a request takes a sixteenth more or less, and stands once 48 are under way at the same pace.
- **Cost:** in 42 simulated overloads of one to three routers, near or past the point at which links stop, 3% more requests were saved in all, and 16% fewer timed out.
  Single settings went both ways: at worst 9% fewer were saved, with 203 timeouts for 13. Real overloads were not measured.
- **Left open:** writes of over 2.75 s. A window that grew for those would have no margin before links stop. Below that it grows by at most a quarter with each round trip.
- **Failed attempts:** the first two made `TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput` fail, with requests that were taken on and timed out. That is the worse fault.
  1. Going by the quickest request. In an overload that has queued too.
  2. Letting a window of 24 slow requests empty once a minute, so that one begins alone. That cured the busy router. But in an overload the window then refills at once, even if it is held at 24 for six seconds.
  3. Believing a dip with no trial. Where three routers shared a queue, it stayed full during the dip of one, and up to a fifth fewer requests were saved.
- **Tests:** `TestWritesThatTakeTwoSecondsAreNotHeldBack` and `TestWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong`. `TestKnownWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong` is expected to fail.
