# A takeover marks other groups' series stale

**Found** by a review of the code.

**How it showed.** 400 groups recorded one name. After one kill, 27 live series got stale markers.

**Cause.** A group adopted every series of that name with a row at one of its instants.

**Fix.** [A row is a rule's own](../evaluating-rules.md#whose-a-row-is) only if no other rule of the tenant writes such series at that instant, or if the rule's query for that instant has it. A marker between a group's instants ends none of its series.

**Cost.** A recording rule that shares instants with a namesake repeats its query at a takeover.

**Test.** `TestAGroupMarksOnlyItsOwnSeriesStale`.
