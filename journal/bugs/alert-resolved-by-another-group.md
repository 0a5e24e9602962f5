# Groups that share an alert's name resolve each other's alerts

**Found** by an independent test of what users of other stores have met.

**How it showed.** Of 450 alerts that never ended, four or five were sent as resolved every minute, in some runs with no fault.

**Cause.** That of [the same bug at a takeover](takeover-resolves-anothers-alert.md). A new group recalls its state too.

**Fix.** The same.

**Cost.** The same.

**Test.** `TestAGroupResolvesOnlyItsOwnAlerts` and `TestDrawnRulesStayRightThroughFaults`.
