# A pair's graph went back to the leader's old row

- **Found by:** an independent test of queries.
- **Showed as:** a counter near 1,000,000 that fell for 10 s, so that `increase(x[10m:10s])` was 1,026,000 and not 6,000. The servers scraped every 3 minutes, and the leader missed once.
- **Cause:** the leader gave way by an estimate of the scrape interval. Once the other twin's older row had left the lookback there was no estimate, and the leader's row won again.
- **Fix:** a twin gives way once another has two newer rows. Those stay in the lookback for longer than the row that they outdate, so the choice is never taken back.
  The last value of a twin with a stale marker stands until another has one as new. `last_over_time` chooses in the same way.
- **Cost:** where the other twin has only one newer row, the leader's is shown until it leaves the lookback.
- **Test:** `TestAnInstantNeverGoesBackToAnOlderRow`, at every instant at which the answer can change, for two to four twins.
