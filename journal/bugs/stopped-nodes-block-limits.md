# Drained nodes that are stopped make every change of a limit fail (open)

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Steps:** Shrink a cluster from nine nodes to three: drain six and stop them, but do not forget them yet. Run `stemma tenants limits t --active-series 100`.
- **Showed as:** Status says `converged`. The command exits 1 every time, with "the change is saved, but may not be in force on every node" and "5 of the nodes … must keep a copy of it, and 3 have". It succeeds once the six are forgotten.
- **Cause:** `Service.trustees` in `internal/node/quota/trustees.go` leaves out only forgotten nodes.
- **A possible fix:** Leave out drained ones too. The roster does not say which those are, and the old and new trustees must still meet.
- **Test:** `TestKnownDrainedNodesNeedNotKeepTheLimits`, which is expected to fail.
