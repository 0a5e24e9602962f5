# A tenant's own limit counts as the cluster's refusal

**Found** by an independent test of rules.

**How it showed.** A rule over `rows_per_second` raised `evaluations_refused_total`, which pages.

**Cause.** Every failure that may pass was counted so.

**Fix.** A 429 or a query's timeout counts as failed, as do the rules that wait for that one. Their recordings are still owed.

**Cost.** Queries that time out because nodes are overloaded count as failed too.

**Test.** `TestATenantsLimitsSpareItsAlertsAndAreNoRefusalsOfTheCluster`.
