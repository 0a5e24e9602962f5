# A longer `query_offset` records times again

**Found** by a review of the code.

**How it showed.** In the simulator, a series got a second run of rows between those that it had.

**Cause.** The new version's rows are dated earlier than the old one's last.

**Fix.** No row is saved until their times have passed the old version's. Prometheus rejects them as out of order.

**Cost.** An alert that begins in that span has no rows, so a takeover then begins it again.

**Test.** `TestALongerQueryOffsetRecordsNoTimeTwice`.
