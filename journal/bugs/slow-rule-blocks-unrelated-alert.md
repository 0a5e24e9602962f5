# A rule that times out silences an alert that does not read it

**Found** by an independent test of rules.

**How it showed.** An alert with `query` in an annotation was never evaluated, because an earlier rule always timed out.

**Cause.** Such an alert was taken to read every earlier rule.

**Fix.** A template's query is checked when it is made. Selectors are also compared with a rule's plain labels.

**Cost.** None.

**Test.** `TestARefusedRuleHoldsUpOnlyTheRulesThatReadIt`.
