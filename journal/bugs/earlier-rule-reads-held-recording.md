# A rule reads the wait of a later rule's recording as an absence (open)

**Found** by an independent test of the fixes to rules.

**How it shows.** After an outage, an alert that stands before the recording that it reads fires or resolves falsely. A recording in that place is short for good.

**Cause.** By the code, a rule waits only for earlier rules and for other groups. No fix has been tried.

**Test.** `TestKnownARuleWaitsForALaterRulesHeldRecording` is expected to fail.

## An attempt that was undone

Rules were made to wait for the later recordings that they read. That ended the false alert, but an independent test of rules then stopped alerts and recordings with no fault at all.
It took only a later recording that reached `query_timeout` or a rate limit. An alert that named it in an annotation did not fire, and a rule whose selector had no metric's name stopped with no bound. That was worse than this bug.
