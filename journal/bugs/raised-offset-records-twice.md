# A longer `query_offset` records times again

**Found** by a review of the code.

**How it showed.** In the simulator, a series got a second run of rows between those that it had.

**Cause.** The new version's rows are dated earlier than the old one's last.

**Fix.** A recording rule that the old version had saves no row until their times have passed the old version's. Prometheus rejects them as out of order.

**Cost.** `ALERTS` has two runs of rows in that span. A first attempt dropped those too, and an independent test showed that a takeover then began alerts again.

**Test.** `TestALongerQueryOffsetRecordsNoTimeTwice` and `TestATakeoverAfterALongerQueryOffsetKeepsANewAlert`.
