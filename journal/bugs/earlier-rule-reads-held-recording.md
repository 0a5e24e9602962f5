# A rule read the wait of a later rule's recording as an absence

**Found** by an independent test of the fixes to rules.

**How it showed.** After an outage, an alert that stood before the recording that it reads fired or resolved falsely. A recording in that place was short for good.

**Cause.** A rule waited only for earlier rules and for other groups.

**Fix.** A rule, and each query of its templates, also waits for a later rule: while that waits for senders, and while it owes a slot that the query would see. For an instant selector that is the slot before. The bounds are those of the wait for earlier rules.

**Failed attempt.** With no further bound, two rules that read each other stopped for an hour or more after one slot that could not be made up, since each wait left a new slot to wait for. Such rules now go on after five minutes.

**Cost.** Such an alert now [shares its recording's delay](silent-series-delays-alerts.md). Such a recording has a gap for the length of the wait, since a rule that reads a later one is never made up.

**Tests.** `TestARuleWaitsForALaterRulesHeldRecording` and `TestALabelsTemplateWaitsForALaterRulesHeldRecording`. The two `TestRulesThatReadEachOther` stories and `TestASourceThatIsAlwaysRefusedHoldsUpAnEarlierReaderForFiveMinutes` show that the waits end.
