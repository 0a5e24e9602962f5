# A zone's only member or keeper was never rebuilt

- **Found by:** an independent test on real processes.
- **Showed as:** its rows stayed on two copies beside two working nodes of its zone, and every status promised three in 3 s.
- **Cause:** roles were waived only for a node that was drained or forgotten. Status took an overdue wait for one that was about to end.
- **Fix:** `Recast` waives the roles that would add a zone or a machine, once the node that had the job is written off. Status gives no time for copying that is due and has not begun, nor while a zone or a third machine is missing.
- **Cost:** a member's disk takes history, or a keeper's takes writes, until the node is back. The wait is still `--replace-after`.
- **Test:** `TestAZonesOnlyNodeOfARoleIsRebuilt` and `TestNoTimeIsPromisedThatCannotBeKept`.
