# A rule reads the wait of a later rule's recording as an absence (open)

**Found** by an independent test of the fixes to rules.

**How it shows.** After an outage, an alert that stands before the recording that it reads fires or resolves falsely. A recording in that place is short for good.

**Cause.** By the code, a rule waits only for earlier rules and for other groups. No fix has been tried.

**Test.** `TestKnownARuleWaitsForALaterRulesHeldRecording` is expected to fail.
