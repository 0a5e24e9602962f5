# `count_values by` lost a label from the second stretch on

- **Found by:** an independent test of the change that brought stretches.
- **Showed as:** six series for three, with wrong counts and no warning. It was never released.
- **Cause:** the engine appends the value's label to the statement's grouping and sorts that in place, and the statement is evaluated again for each
  stretch.
- **Fix:** the grouping has no spare room, so the engine sorts a copy.
- **Cost:** None.
- **Test:** `TestStretchesGiveTheSameAnswer`.
