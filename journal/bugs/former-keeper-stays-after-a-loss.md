# A former keeper stayed on its shelf after an accepted loss

- **Found by:** the simulator.
- **Showed as:** a shelf that never came to rest. No row was lost, and no answer was wrong.
- **Cause:** a quarantined block had both a write whose loss was accepted and one that the keepers held. `Store.Drop` kept the block for the first, and with it custody of the second, which nothing excused.
- **Fix:** a bad block that stays gives up the writes that the owners have confirmed. So does a former member's, in `Store.Release`. The file is kept, and gives the lost write back if it can be read again.
- **Cost:** none. An intact copy of the confirmed writes would have been deleted at the same moment.
- **Tests:** `TestAFormerKeeperLeavesOnceItsDamagedRowsAreKeptOrGivenUp`, `TestABadBlockStaysOnlyForTheWritesThatNobodyHasConfirmed`.
