# Notes on rules that are gone use up a tenant's memory

**Found** by an independent test of the fixes to rules.

**How it showed.** After 20 edits of a label of a rule with 1,500 large alerts, the rule failed for want of memory.

**Cause.** A [note](takeover-loses-a-resolution.md) was kept for an hour, whatever became of its rule.

**Fix.** An edit empties the notes on the rules that it removes, and each node drops those of a deleted group.

**Cost.** None.

**Test.** `TestTheNotesOnRulesThatAreGoneAreDropped`.
