# After a takeover, a rule that fails is reported as healthy

**Found** by an independent test of rules.

**How it showed.** Its health was `ok` until its next slot.

**Cause.** Every rule counted as done once the last evaluator had finished the slot.

**Fix.** Claims say which rules failed. Those are evaluated again, or reported as failed if they read a later rule.

**Cost.** A bit for each rule in a claim.

**Test.** `TestARuleThatFailsIsNotHealthyAfterATakeover`.
