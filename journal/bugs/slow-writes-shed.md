# Writes that take two seconds are shed as in an overload (R34): open

**Found by** a review of the records.

**How it shows.** With every peer 2.2 s away, a router saves 352 of 1,200 requests, though the cluster could save all. The rest get a 503 before any row is stored.

**Cause.** A router keeps 24 requests under way whatever they take, and more only while they take under 2 s. At 3 s links stop. It cannot tell 24 requests that
are each slow from 24 that queue for a replica.

**Tried.** The window was let grow to a quarter more than the quickest request's time, up to 2.7 s. All 1,200 were saved. But
`TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput` then failed in three runs of five, with requests that were taken on and timed out: there the quickest
request has queued too. That is the worse fault, so the change was dropped. Telling the two apart takes a request that runs alone, and so a window that is emptied
now and then. That would only move the limit from 2 s to under 3.

**Test.** `TestKnownWritesThatTakeTwoSecondsAreNotHeldBack`, expected to fail.
