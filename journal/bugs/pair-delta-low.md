# A pair's delta was up to a third too low around one server's restart

- **Found by:** an independent test of clients.
- **Showed as:** `delta(x[5m])` of 222 for a gauge that rose by 300, although one twin saw every scrape. `deriv` and `delta` over two scrapes lacked points, and `idelta` ran from 30 to 90 in place of 60.
- **Cause:** these functions got the joined rows as they are. A switch makes a step of another length, and PromQL extrapolates by the mean step. That had been mended only for counters.
- **Fix:** `delta`, `idelta`, `deriv` and `predict_linear` take the first twin that saw the whole window. If none did, the rows reach as near to the edges as any twin's, `delta` gets few enough of them to extrapolate,
  and `idelta` takes its two rows from one twin if that has them.
- **Cost:** one more pass over each twin's window.
- **Test:** `TestASwitchTakesNothingFromAGaugesChange`.
