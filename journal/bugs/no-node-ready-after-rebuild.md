# After a site restarted with an empty control and a dead node, no node was ready

**Found by** an independent test of the changes to readiness.

**How it showed.** Five intact nodes of six waited without end for the shards of the sixth. The fix of [old-disk-ready-at-once](old-disk-ready-at-once.md) had brought this in.

**Cause.** No disk had a count, so each was taken for one that may be old.

**Fix.** A missing count alone is not held against a node that testified to the rebuild, unless at least half the nodes ran through it.

**Limit.** Those nodes [wait for their own rows](old-disk-ready-with-the-site.md) alone. A node that starts after the rebuild still waits.

**Test.** `TestASiteThatRestartsWithAnEmptyControlAndADeadNodeIsReadyOnceThatIsForgotten`.
