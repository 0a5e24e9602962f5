# `min` and `max` chose between 0 and -0 by chance

- **Found by:** an independent test of clients, as a difference from Prometheus's engine. Most of those came from its own sender, whose protobuf code drops the sign of -0.
  With that mended, this one was left among 9,300 queries over such values.
- **Showed as:** `min(x)` of 0 where the engine gives -0.
- **Cause:** the engine keeps the first of equal values, and replicas take series in no fixed order.
- **Fix:** if the result is both, the query goes to the engine.
- **Cost:** such a query is slower, and its rows count toward `query_samples`.
- **Test:** `TestATieOfZerosIsTheEngines`.
