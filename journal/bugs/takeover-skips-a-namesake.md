# A takeover skips a rule that shares its name

**Found** by an independent test of rules.

**How it showed.** Of two rules that recorded one name, the second lacked a row after a kill.

**Cause.** Slots were noted by the metric's name alone.

**Fix.** They are noted for each rule. [A row is a rule's own](../evaluating-rules.md#whose-a-row-is) only if no other rule of the tenant writes such series at that instant, or if the rule's query for that instant has it.

**Cost.** None beyond that.

**Test.** `TestARuleThatSharesItsNameIsMadeUpAfterATakeover`.
