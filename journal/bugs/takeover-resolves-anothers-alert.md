# A group takes over another group's alert, and resolves it

**Found** by an independent test of rules.

**How it showed.** 300 groups had the same alert name and labels. After one restart, two to four alerts were sent as resolved by another service's rule.

**Cause.** A group knew its rows by name, plain labels and time. Some of any few hundred groups are due at the same instants.

**Fix.** [A row is a rule's own](../evaluating-rules.md#whose-a-row-is) only if no other rule of the tenant writes such series at that instant, or if the rule's query for that instant has it.

**Cost.** A takeover reads the tenant's list of groups, once for all groups that a node recalls together.

**Test.** `TestAGroupResolvesOnlyItsOwnAlerts`.
