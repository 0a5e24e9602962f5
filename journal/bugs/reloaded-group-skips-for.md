# A group that is created again skips its `for`

**Found** by an independent test of rules.

**How it showed.** A deleted group was loaded again, and its alert fired with the old start.

**Cause.** The recall read rows from before the deletion.

**Fix.** Those give no alerts. Their series are still marked stale.

**Cost.** None.

**Test.** `TestAGroupThatIsCreatedAgainBeginsItsAlertsAgain`.
