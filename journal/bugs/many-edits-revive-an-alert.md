# After five edits to a failing query, a takeover revives an ended alert

**Found** by an independent test of the fixes to rules.

**How it showed.** The alert was listed again, with `NaN` in its text.

**Cause.** A note counted only if it was made under one of the group's last five versions, and a rule that fails makes no new one. The takeover went by the rows, but knew too few schedules to date the alert's marker.

**Fix.** A note counts under any version since the group's last deletion.

**Cost.** None.

**Test.** `TestATakeoverAfterManyEditsToAFailingQueryKeepsTheAlertsAsTheyWere`.
