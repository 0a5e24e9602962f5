# A tenant's rate limit makes a takeover restart its alert

**Found** by an independent test of rules.

**How it showed.** The alert of a tenant that was over `rows_per_second` was pending again after a kill.

**Cause.** The limit refused the rows that hold the alert's state. So did the limits on labels.

**Fix.** The rows of alerts have a write of their own, with none of the tenant's limits. The ruler's memory bounds them.

**Cost.** A group with recordings and active alerts makes two writes, side by side.

**Test.** `TestATenantsLimitsSpareItsAlertsAndAreNoRefusalsOfTheCluster`.
