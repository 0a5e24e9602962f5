# A group with only alerts did not watch for late rows

- **Found by:** the authors of 0.8.0, whose manual stated it.
- **Showed as:** An alert on absent series fired a minute after an outage, while its sender was still replaying.
- **Cause:** Only the selectors of recording rules were watched.
- **Fix:** All selectors are. Such alerts now resume a minute after the last late row. An alert that counts a recording's rows over its gap still fires, as in Prometheus, since those rows are missing for good.
- **Test:** `TestAnAlertInAGroupOfItsOwnWaitsForAReplay`.
