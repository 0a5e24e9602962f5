# An older backup ends the marks of an unfinished restore

**Found by** a review of the code, and shown by an independent test of the operator's tools.

**How it showed.** A backup that was made amid a restore was restored, and then an older one from another place. An export gave 20 of 5,020 rows as whole.

**Cause.** `markUnended` gives its marks the lowest rank, so any backup lifts them.

**Open.** No fix was tried.
