# A rollout by readiness destroyed late rows on a cluster that had grown

**Found by** an independent test of the operator's tools.

**How it showed.** With 15 nodes, each wiped member was ready after 0.2 s, and 5,600 to 13,200 rows were lost.

**Cause, fix, cost and test** are those of [ready-before-late-rows](ready-before-late-rows.md).
