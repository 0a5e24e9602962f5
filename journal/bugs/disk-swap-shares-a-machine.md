# A disk swap put two members of a shard on one machine

- **Found by:** an independent test on real processes.
- **Showed as:** in a cluster of one zone, a machine that was cut off saved writes by itself, and 50 to 150 rows were lost with it.
- **Cause:** three places that deal out a rebuild took any node of the same zone to be as good as the lost one.
- **Fix:** they choose by [the one rule](../where-copies-may-go.md), and control refuses any step that breaks it.
- **Cost:** when every disk of the third machine is full, a shelf now waits with two copies. It used to get a third beside one of them.
- **Test:** `TestDrawnFleetsKeepTheirCopiesApart` and `TestAPlannedStepThatWouldCrowdCopiesIsLeftOut`.
