# Drained nodes that are stopped made every change of a limit fail

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Steps:** Shrink a cluster from nine nodes to three: drain six and stop them, but do not forget them yet. Run `stemma tenants limits t --active-series 100`.
- **Showed as:** Status says `converged`. The command exits 1 every time, with "the change is saved, but may not be in force on every node" and "5 of the nodes … must keep a copy of it, and 3 have". It succeeds once the six are forgotten.
- **Cause:** A change needed half of the trustees, among which only forgotten nodes were left out.
- **Fix:** A change needs half of the trustees that are not draining, and a draining one vouches for no copy. It keeps its place, so a confirmation needs as many as before, and meets the changes from before the drain too.
- **Cost:** Until drained trustees are forgotten, fewer can stand in for the rows. As with forgetting, the two halves are sure to meet only among nodes that have heard of the drain, and one whose drain is undone vouches again before its next look.
- **Test:** `TestDrainedNodesNeitherBlockAChangeOfLimitsNorHideIt`.
