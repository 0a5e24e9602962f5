# Adding or draining nodes passed for an outage

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** With every write saved, eight of 24 tenants missed 16 or 17 slots.
- **Cause:** If all three seats moved at once, no new member heard since when the shard had been served. None counted for the pledges of the slot that was due, either.
- **Fix:** A member that leaves [hands on what it knows](../one-record-of-an-outage.md#moves), and still counts for the slots of its stay.
- **Test:** `TestMovingAllSeatsIsNoOutage` and `TestAWaitOutlastsAMoveOfAllSeats`.
