# Twins gave other answers than one server for some selectors

- **Found by:** independent tests of clients saw it for `timestamp`. Comparing identical twins with Prometheus's engine on random queries showed the rest: 207 of 12,000 differed.
- **Showed as:** a wrong or absent value for every `anchored` or `smoothed` selector, such as a `rate` that was a quarter low. Also for `timestamp(x offset 1m @ 900)`,
  for an offset with a fraction of a millisecond beside an `@`, and for `histogram_count` of a gauge histogram's `rate`.
- **Cause:** each window is joined apart from the engine, which had to be told where the engine looks, and was told only of plain selectors. Those modifiers also take the lookback around
  the range. `timestamp` applies an offset beside an `@` only to what is read. For a count, the engine drops the buckets before it seeks a gauge's resets.
- **Fix:** `findUses` knows all of these. The engine smooths an instant selector over one series for all steps, so with twins that is done for it, in `smoothed.go`.
  The same comparison also showed a histogram from just before a selector's time, which is read only to tell a reset, being seen. That held for one server too.
- **Cost:** such a smoothed selector is charged for a row at each step.
- **Test:** `TestIdenticalTwinsAnswerAsOneServer`, `TestAHistogramFromBeforeASelectorsTimeIsNotSeen`, and more queries in the property tests of pairs.
- **Left as it is:** where only counts and sums are asked for, twins lack the engine's warning of conflicting resets in `sum_over_time`, and add its info on reconciled buckets. The values are the same.
