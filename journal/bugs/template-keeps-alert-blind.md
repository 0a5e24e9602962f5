# An alert whose template asks for a held recording waits for the whole hold (open)

**Found** by an independent test of the fixes to rules.

**How it shows.** A series ended in an outage of 15 s. An alert whose annotation asks for a recording of that series fired at second 191, and its twin with no annotation at 63.

**Cause.** `templateAwaits` refuses the alert's evaluation while the recording is held, as it is for [a series that has ended](silent-series-delays-alerts.md). No fix has been tried.

**Test.** `TestKnownAnAlertFiresThoughItsTemplateAsksForAHeldRecording` is expected to fail.
