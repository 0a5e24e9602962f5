# Past 1,024 template queries, a rule resolves firing alerts

**Found** by an independent test of rules.

**How it showed.** 176 hosts that were still down were resolved, and fired again with an error as their team.

**Cause.** That limit was an error of one template, and so became a label's text.

**Fix.** It fails the rule, whose alerts keep their state.

**Cost.** None.

**Test.** `TestARuleOverItsLimitOnTemplateQueriesKeepsItsAlerts`.
