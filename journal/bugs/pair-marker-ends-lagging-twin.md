# One server's stale marker ended a series that the other was late with

- **Found by:** an independent test of clients.
- **Showed as:** an empty answer while `dedup=false` showed the series.
- **Cause:** a twin with no row for one and a half intervals was taken for gone.
- **Fix:** a marker speaks only for its own twin.
- **Cost:** a dead server keeps a series for the lookback after the other has ended it.
- **Test:** `TestASeriesEndsOnlyWhenNoTwinHasIt`. Its case of a silent twin expected the old behaviour, against the manual.
