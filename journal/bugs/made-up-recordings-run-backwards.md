# Made-up recordings make a running total fall

**Found** by an independent test of rules.

**How it showed.** After a kill, a rule that added to its own last value fell, which `increase` took for a reset.

**Cause.** The present row was built on the last row before the gap, and so were the rows that filled the gap.

**Fix.** A slot is given up, and counted, if the rule selects its own series, a later rule's, those of alerts, or a recording that stays missing. Selectors are matched against the real series. By names alone, a selector with no metric name would never be made up.

**Cost.** Those rules have a gap, as in Prometheus.

**Test.** `TestARuleThatReadsItselfOrALaterRuleIsNotMadeUp`.
