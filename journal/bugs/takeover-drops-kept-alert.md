# After late rows, a takeover drops an alert that is kept firing

**Found** by an independent test of the fixes to rules.

**How it showed.** A sender was late, and its alert fired. After its backlog and a kill, the alert was gone, or had `NaN` in its text.

**Cause.** The repeated query no longer gave the alert.

**Fix.** An evaluator's claims carry a hash, the value and the wait of each alert.

**Cost.** Up to 30 bytes for each alert in each question for offers. Past 256 alerts of a group or 8,192 in a call, and after all three members have restarted, only the query is left.

**Test.** `TestATakeoverKeepsAnAlertThatLateRowsHaveTakenOutOfItsAnswer`.
