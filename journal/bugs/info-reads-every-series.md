# `info` read every series that matched its filter

- **Found by:** a review of the code.
- **Showed as:** `info(up, {env="prod"})` got a 422 for the limit on series.
- **Cause:** the engine selects the filter as if it were a selector, and never uses the result. Each stretch of steps also counted `info`'s own series again.
- **Fix:** a filter has no series, and what `info` reads for a stretch is given back after it.
- **Cost:** none.
- **Test:** `TestTheFilterOfInfoSelectsNoSeries`.
