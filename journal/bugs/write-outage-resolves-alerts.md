# While writes fail and queries work, alerts fire and resolve falsely

**Found** by two independent tests, of rules and of a recorded run.

**How it showed.** With two disks full or failing for 40 s, `absent_over_time` paged, and a firing alert was resolved. The sender delivered every row in the end.

**Cause.** A rule learnt of an outage only from its own refusals, and its queries were answered.

**Fix.** Nodes say with their offers whether they can commit. A node also asks those that are suspect in any other shard of its tenants. While two members of such a shard cannot, its tenant's rules wait as after any outage.

**Cost.** No alert that reads rows changes while a shard of its tenant saves nothing. The cluster's own alerts must cover that, as they must when two nodes are down. Nodes of 0.7.0 do not say.

**Test.** `TestRulesWaitWhileQueriesWorkAndNothingIsSaved` and `TestRulesGoOnBesideOneFailingDiskAndASlowOne`.
