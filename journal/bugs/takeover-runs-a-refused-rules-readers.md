# A takeover evaluates the readers of a rule that was refused

**Found** by the simulator.

**How it showed.** An `absent` alert on a refused recording fired at a hand-over.

**Cause.** The rows of a later rule showed that the last evaluator had passed the recording, which then counted as saved.

**Fix.** Its readers wait while it owes that slot.

**Cost.** None.

**Test.** `TestATakeoverDoesNotRunTheReadersOfARefusedRule`.
