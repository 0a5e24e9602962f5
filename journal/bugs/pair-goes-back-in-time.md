# A pair went back to a dead server's value

- **Found by:** an independent test of clients. It was never released.
- **Showed as:** a false reset, and `rate(x[5m:15s])` of 3,561 in place of 10, when one server had died and a scrape of the other failed.
- **Cause:** a selector passed over a twin with a stale marker, and took the other's last row however old.
- **Fix:** the silent twin still keeps the series, but with the marked twin's last value if that is newer.
- **Cost:** None.
- **Test:** `TestASilentTwinDoesNotTakeASeriesBack`.
