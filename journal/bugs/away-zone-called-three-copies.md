# A zone of one machine was copied while it was away, and that was called three copies

- **Found by:** an independent test on real processes.
- **Showed as:** after `--replace-after` the other two machines stored half as much again, each could save a write alone, and status said `converged`.
- **Cause:** a node that had been silent for that long no longer counted as a machine or a zone, for control or for status.
- **Fix:** a machine counts for placement, and both count for status, until they are drained or forgotten.
- **Cost:** with three machines, one that is gone for good must be replaced or forgotten. If a zone's last node is gone, `three_copies` is false until it is forgotten, even once a third machine has its rows.
- **Test:** `TestDrawnFleetsKeepTheirCopiesApart`, `TestWhereCopiesMayGo` and `TestCopiesInTooFewZonesHaveNotConverged`.
