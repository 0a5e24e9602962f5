# A takeover of a held recording fires other groups' alerts

**Found** by an independent test of the fixes to rules.

**How it showed.** A recording [waited for a sender](slow-sender-short-recordings.md), and its node was restarted. `absent_over_time` of it paged. So did alerts whose own group had measured a shorter outage.

**Cause.** One look at which the source did not report its wait ended the alert's for good, as did the alert's own bound.

**Fix.** An alert waits for as long as its source does, and then until that has recorded its slots, or for 30 s. Beside a node of 0.7.0, whose alerts would not wait, due slots are not held.

**Cost.** After an outage, an alert on another group's recording may resume up to 30 s later.

**Test.** `TestAlertsWaitForAHeldRecordingThroughItsTakeover`.
