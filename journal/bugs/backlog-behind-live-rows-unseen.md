# A backlog behind live rows did not prolong the wait

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** A sender delivered live rows first and its backlog slowly. Six or seven sums stayed short while late rows still arrived.
- **Cause:** A look compared only the time of each series' newest row.
- **Fix:** It [counts the rows of each second](../one-record-of-an-outage.md#seeing-late-rows).
- **Test:** `TestABacklogBehindLiveRowsProlongsTheWait`.
