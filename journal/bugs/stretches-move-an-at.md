# A query in stretches could read an `@` at another time

- **Found by:** an independent test of clients saw differences from Prometheus with durations below a millisecond. Reading the engine gave the second case.
- **Showed as:** the later steps of `x * rate(x[200.0005] @ 900)` differing in their sixth digit, and a whole stretch of `x * max_over_time((x @ 900)[1m:2s] @ 1610)` being wrong.
- **Cause:** the engine turns an `@` into an offset from its first step, and each stretch has its own. That offset's sign decides how a fraction of a millisecond is rounded.
  And the engine does not work it out again for a subquery that begins at that very step, so Prometheus is wrong too for a query that starts there.
- **Fix:** a query with such a fraction beside an `@` is evaluated whole. No stretch was made to begin at such a step, until [such subqueries were computed first](at-first-step-mixed.md).
- **Cost:** the former gets a 422 if it does not fit whole.
- **Test:** `TestStretchesDoNotMoveAnAt`.
