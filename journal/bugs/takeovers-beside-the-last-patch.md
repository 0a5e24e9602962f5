# Beside 0.7.0, alerts have `NaN` in their text, and series are not ended

**Found** by an independent test of the fixes to rules.

**How it showed.** We ran 60 drawn groups through six or seven restarts, once for each order of releases.

| Nodes | False notices from 0.7.0 | From 0.7.1 | Rows and markers missing |
|---|---|---|---|
| All on 0.7.0 | 162 of 462 | | 80 of 2,357 |
| Upgraded | 5 of 60 | 0 of 239 | 3 of 2,357 |
| Upgraded, taken back and upgraded | 57 of 210 | 0 of 190 | 3 of 2,566 |
| Two taken back in turn | 48 of 104 | 2 of 240 | 12 of 2,357 |

**Cause.** Nearly all are the known faults of 0.7.0, which no later release can mend. The missing rows were not traced, but all were in groups that share names and instants, whose slots that release skips.
By the code, three are this release's:

- A group on 0.7.0 marks a namesake's alert, and the next evaluator took that marker for the alert's end.
- It also goes on with a namesake's rows. The last answer then lacks the alert, which was given `NaN`.
- 0.7.0 takes no lease, so it could read a group's state just before the last evaluator saved a new series, and never end that.

**Fix.** Where a rival may have written the marker, the repeated answer decides. An alert that the last answer lacks gets the text with which it fired. No evaluation begins within 1.5 s of its group's passing, beside an old node.

**Cost.** Up to 32 repeated queries for a rule in those cases, within the same 10 s. A slot may be 1.5 s late.

**Tests.** Those in `ruler_mixed_test.go`.
