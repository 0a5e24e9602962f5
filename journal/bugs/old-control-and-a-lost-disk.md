# An old control and one lost disk gave short answers

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers without saved rows, although two nodes remembered a later epoch.
- **Cause:** the empty node registered first. Its marks gave the old records newer epochs than the true ones.
- **Fix:** rule 15. Nothing that a controller has loaded changes until all its members are heard, or two voters are proven in it. That covers marks, moves, proposals, `forget`, `accept`, salvage and restores.
- **Cost:** after a start or failover of control, a node that has lost data waits for a silent member of its shards, or for that to be forgotten.
- **Test:** `TestRule15AnOldRecordGetsNoMarkUntilItsMembersAreHeard`, `TestRule15AForgetDoesNotHideThatARecordIsOld` and `TestWhatWasLoadedChangesOnlyOnceItIsConfirmed`.
