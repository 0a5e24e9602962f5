# The engine's memory was not counted

- **Found by:** independent tests of queries and of clients.
- **Showed as:** four latency panels took a node with 512 MiB to 2,210 MiB. `@ end()` over 10,000 series, short-lived series under an operator,
  `count_values` and nested `label_join` did the like, or made the node refuse all writes.
- **Cause:** a query reserved 16 bytes for each series and step that a selector read. Buckets, labels, pushed-down results, copies for `@` and the
  room that each operator gives a series for all steps were not counted.
- **Fix:** once the selectors are read, `api/prom/footprint.go` bounds the memory of the whole expression, and that is charged first. A range query
  that would take over a quarter of the memory for queries is evaluated a stretch of steps at a time. Counted repetitions in regular expressions have
  a limit.
- **Cost:** the bound is an estimate. Where it is high, stretches are shorter than they need be.
- **Test:** `TestALargeQueryIsEvaluatedInStretches`, `TestStretchesGiveTheSameAnswer`, `TestWhatAQueryWouldMakeIsChargedFirst`.
- **Tried and dropped:** Lowering the engine's limit on samples counts neither labels nor unused room, and would refuse the ordinary panel.
