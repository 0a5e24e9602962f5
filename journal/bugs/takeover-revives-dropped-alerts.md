# A takeover sends an alert that a group's limit has dropped

**Found** by an independent test of rules.

**How it showed.** A rule went over its group's `limit`, and its evaluator was killed. The next one sent an alert whose cause had ended minutes before.

**Cause.** Such a rule writes no markers, as in Prometheus, so its rows still showed the alert.

**Fix.** The rule's [note](takeover-loses-a-resolution.md) has no alerts, and overrules earlier rows.

**Cost.** None beyond that of notes.

**Test.** `TestAlertsThatALimitHasDroppedDoNotReturnWithATakeover`.
