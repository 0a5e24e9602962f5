# An alert with the label `alertstate` loses its text in a takeover

**Found** by an independent test of the fixes to rules.

**How it showed.** A kept alert on `ALERTS` got `NaN` for `$value`.

**Cause.** Its [note](takeover-loses-a-resolution.md) was looked up without that label.

**Fix.** It is looked up by all its labels.

**Cost.** None.

**Test.** `TestATakeoverKeepsTheTextOfAnAlertThatHasTheLabelAlertstate`.
