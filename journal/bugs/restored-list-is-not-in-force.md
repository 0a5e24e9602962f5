# A restored list was not in force when the restore ended

- **Found by:** an independent test, on real processes. Release 0.8.0 has it too.
- **Promise:** The restore's report says "The cluster has the limits of the backup".
- **Steps:** Back up a cluster with `--drop-series '{email!=""}'`. Restore it into a new one, and send such series as soon as the command has succeeded.
- **Showed as:** They were stored for 3 s, and for 11 s in 0.8.0. None was stored after a wait of 15 s.
- **Cause:** A restore did not have the nodes read the limits, as a change of them does, so each went by its last look.
- **Fix:** The step that lifts the limits' mark ends as such a change does, in `Service.Enforce`. It tells the nodes and the trustees, and outwaits the lease of any that is silent. The node does that, so the command of 0.8.0 gains it too.
- **Cost:** Half a second for a restore that has limits, and five to ten while a node is away.
- **Test:** `TestARestoredListIsInForceAtOnce`. Its first form passed whenever the nodes happened to look in time. Now each has just looked, and it failed five times of five without the fix.
