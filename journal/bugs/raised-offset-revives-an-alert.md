# After a change of schedule, a takeover sends an alert that has resolved

**Found** by an independent test of rules.

**How it showed.** An alert resolved under a longer `query_offset`, or before a longer interval and four more edits. One kill then paged for it.

**Cause.** Its marker lay before its last rows, or on a schedule that the group had forgotten, so the rows showed it as firing.

**Fix.** A [note](takeover-loses-a-resolution.md) that a rule has no alerts is renewed with each version and every half hour. It overrules every row from before its version. A first attempt went by the offsets of the last five versions, and a second test broke it with more edits.

**Cost.** One small call each half hour for a rule that has ever had an alert.

**Test.** `TestAnAlertWhoseMarkerAChangeHidesDoesNotReturnWithATakeover`.
