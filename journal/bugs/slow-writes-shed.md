# Writes that take two seconds are shed as in an overload (R34, fixed)

- **Found by:** a review of the records.
- **Showed as:** with every peer 2.2 s away, a router saved 352 of 1,200 requests, though the cluster could save all. The rest got a 503 before any row was stored.
- **Cause:** a router keeps 24 requests under way whatever they take, and kept more only while they took under 2 s. It could not tell 24 requests that are each slow from 24 that queue for a replica.
- **Fix:** the window may grow to a quarter more than what a request takes that began alone, up to 2.75 s. At 3 s links stop.
- **A router that is never idle** has no such request. If its 24 requests take too long and [others are refused](dip-sheds-writes.md), it now *dips* to 12 until one of those is saved. That time is on trial: it is dropped
  once a request takes a sixteenth more or less, and stands once 48 are under way at the same pace.
- **Cost:** in 42 simulated overloads of one to three routers, near or past the point at which links stop, 3% more requests were saved in all, and 16% fewer timed out.
  Single settings went both ways: at worst 9% fewer were saved, with 203 timeouts for 13. Real overloads were not measured.
- **Writes of 2.5 to 3 s** stayed shed after that, since the window stopped at 2.75 s and grew only by its margin with each round trip. Now the margin is at most half of what is left until links stop.
  While requests take no longer than they do alone, the window also grows by half with each round trip. A request that shares its call with the next does not count as alone.
  Of 3,600 simulated requests in a minute, 2,569 were refused at 2.85 s, right to the end. Now 899 are, the last after 25 s. At 2.2 s, 718 became 374. At exactly 2 s, none became 72.
- **Cost of that:** it was run on 24 simulated overloads, most of them far past the point at which links stop. The totals did not get worse, and single settings again went both ways.
- **Limit:** a write that takes over 3 s at both peers fails, as it always did.
- **Failed attempts:** the first two made `TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput` fail, with requests that were taken on and timed out. That is the worse fault.
  1. Going by the quickest request. In an overload that has queued too.
  2. Letting a window of 24 slow requests empty once a minute, so that one begins alone. That cured the busy router. But in an overload the window then refills at once, even if it is held at 24 for six seconds.
  3. Believing a dip with no trial. Where three routers shared a queue, it stayed full during the dip of one, and up to a fifth fewer requests were saved.
- **Tests:** `TestWritesThatTakeTwoSecondsAreNotHeldBack` and `TestWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong`. `TestWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong` covers the last step.
