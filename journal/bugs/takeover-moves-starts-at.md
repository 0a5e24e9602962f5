# A takeover moves a firing alert's start back

**Found** by an independent test of rules.

**How it showed.** After `for` was shortened and the evaluator killed, `startsAt` moved back by 32 s.

**Cause.** It was worked out again from the present `for`.

**Fix.** It comes from the rule's [note](takeover-loses-a-resolution.md).

**Cost.** None beyond that of notes.

**Test.** `TestATakeoverKeepsTheTimeAtWhichAnAlertFired`.
