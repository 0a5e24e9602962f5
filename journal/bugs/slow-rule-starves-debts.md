# A slow rule silences an alert that looks back on another rule

**Found** by an independent test of the fixes to rules.

**How it showed.** A group took longer than its interval, and an alert on a range of its cheap recording never fired.

**Cause.** The skipped slots were owed, there was never time to pay them, and the alert waited for that.

**Fix.** Alerts do not wait for slots that a slow group has overrun, which Prometheus skips too. They wait at most five minutes for others. A rule that is too slow for the time on offer is passed over.

**Cost.** An alert may then see a gap in a recording.

**Test.** `TestAnAlertLooksBackOnTheRecordingsOfASlowGroup`.
