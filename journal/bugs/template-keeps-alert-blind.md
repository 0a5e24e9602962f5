# An alert whose annotation asked for a held recording waited for the whole hold

**Found** by an independent test of the fixes to rules.

**How it showed.** A series ended in an outage of 15 s. An alert whose annotation asks for a recording of that series fired at second 191, and its twin with no annotation at 63.

**Cause.** Any refused query of a template failed the alert's evaluation, and a recording is refused while it [waits for senders](silent-series-delays-alerts.md).

**Fix.** That wait no longer fails an annotation's rule. An alert that is already pending or firing keeps its annotations. A new one has the error as the text of that annotation, as after any failed query in Prometheus. A label's template still waits, since another label would make another alert.

**Cost.** The first notification of a new alert may lack that text. Alertmanager gets it within a minute of the wait's end.

**Test.** `TestAnAlertDoesNotWaitForAHeldRecordingThatOnlyItsAnnotationReads`.
