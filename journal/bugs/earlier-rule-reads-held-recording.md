# A rule reads the wait of a later rule's recording as an absence

**Found** by an independent test of the fixes to rules.

**How it shows.** After an outage, an alert that stands before the recording that it reads fires or resolves falsely. A recording in that place is short for good.

**Cause.** By the code, a rule waits only for earlier rules and for other groups.

## An attempt that was undone

Rules were made to wait for the later recordings that they read. That ended the false alert, but an independent test of rules then stopped alerts and recordings with no fault at all.
It took only a later recording that reached `query_timeout` or a rate limit. An alert that named it in an annotation did not fire, and a rule whose selector had no metric's name stopped with no bound. That was worse than this bug.

## The fix

Since [the ruler never writes for the past](../rules-never-write-for-the-past.md), a group waits as a whole. A rule also waits for a later rule that it names, but only after an outage, and only while that one waits too. A recording that fails holds nobody.

**Tests.** `TestARuleWaitsForALaterRulesHeldRecording` and `TestNoRuleTakesAnothersWaitForAnAbsence`.
