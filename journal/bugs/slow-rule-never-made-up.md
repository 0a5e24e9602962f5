# A rule that takes over half its interval never makes up a slot

**Found** by a review of the code.

**How it showed.** In the simulator, a rule of 4 s in a group of 5 s kept its gap.

**Cause.** Making up had only the time until the next slot.

**Fix.** For such a rule it runs on into the next slot, which is then evaluated late.

**Cost.** While it catches up, the group's alerts are late by less than an interval.

**Test.** `TestARuleThatTakesMostOfItsIntervalIsMadeUp`.
