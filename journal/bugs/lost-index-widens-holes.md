# After a lost index, every hole was a whole day wide, for good

- **Found by:** an independent test of the store.
- **Showed as:** a hole of 24 hours over one lost row, five days after the index was lost.
- **Cause:** a start without an index distrusts the time bounds up to its last day. Limits and rule groups are rows of a day in the year 9000.
- **Fix:** that day is left out, and an index that has it stored gets its last real day.
- **Cost:** None. Bounds that were widened already stay so.
- **Test:** `TestALastingRowDoesNotHaveEveryLaterDayWidened`.
