# A former keeper stays on its shelf after an accepted loss (open)

- **Found by:** the simulator.
- **Shows as:** a shelf that never comes to rest. A drain of that node should wait too. No row is lost, and no answer is wrong.
- **Cause:** a quarantined block has both a write whose loss was accepted and one that the keepers hold. `Store.Drop` keeps the block for the first. `Keeper.owed` excuses only the first, so the second stays owed.
- **Not yet tried:** take confirmed writes out of a quarantined file's custody. Excusing them only in `mayLeave` would have the node listed again as a stray.
- **Test:** `TestKnownAFormerKeeperLeavesOnceItsDamagedRowsAreKeptOrGivenUp` is expected to fail.
