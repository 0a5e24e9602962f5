# After a long outage, `absent` alerts fire at once

**Found** by an independent test of rules.

**How it showed.** Five seconds after an outage of four minutes, an inactive alert paged.

**Cause.** Only a rule's own rows showed the gap, and a rule with no alert has none.

**Fix.** The [members' offers](../evaluating-rules.md#outages) show it.

**Cost.** A group with no rows waits a whole minute after even a short outage of all its nodes.

**Test.** `TestAfterAnOutageARuleWithNoAlertWaitsForSenders`.
