# A row of a dropped series can get a 400 that quotes its labels

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "Dropped rows get a 2xx", and the lists apply "before the other limits" (docs/relabelling.md).
- **Steps:** Set `--drop-series '{email!=""}'`, or `--drop-labels email`. Send a row with that label, dated an hour ahead.
- **Showed as:** A 400 `too_new` that quotes the address, which senders log. Dated now, the row gets a 204.
- **Cause:** `Collector.add` and `addHistogram` in `internal/api/parse/collector.go` reject a row as it is parsed, and the lists apply only when its series is settled.
- **Fix:** A rejection relabels its series first. It drops the row, or quotes the labels that would be stored.
- **Cost:** None.
- **Test:** `TestARejectionQuotesNothingThatAListDrops`.
