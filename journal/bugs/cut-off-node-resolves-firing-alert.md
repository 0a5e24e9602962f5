# A node that is cut off resolves an alert that fires

**Found** by an independent test of rules.

**How it showed.** An alert resolved, its evaluator was cut off, and it fired again on another node. Alertmanager resolved it every minute.

**Cause.** The timer that repeats alerts also repeated resolved ones.

**Fix.** Only an evaluation sends a resolution, under the group's lease, and once the alert's markers are saved. So a takeover cannot find it firing again either. A node that knows another to have the lease sends nothing.

**Cost.** While writes fail, a resolution waits, or the alert expires in Alertmanager.

**Test.** `TestANodeThatIsCutOffDoesNotRepeatThatAnAlertHasResolved`, `TestANodeThatIsOutvotedSendsNoAlerts` and `TestAnAlertThatWasSentAsResolvedDoesNotReturnWithATakeover`.
