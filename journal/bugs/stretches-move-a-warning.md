# A warning cites another place when its query is run in stretches (open)

- **Found by** independent tests of queries.
- **How it shows.** Two places in a query raise the same warning. A node with little memory cites the line and column of one, and a node with much cites the other.
  Both did raise it, and the values and the text are the same. The manual promises the [same answer](../../docs/querying.md#limits).
- **Cause.** The engine keeps one warning for each text, with the place that raised it last. Stretches change that order: the last one may reach only one of the places.
  So does computing a subquery or a join's sum first, which affects instant queries too.
- **Why it is open.** A fix would have to merge the warnings in the order in which the engine evaluates the whole query. None was tried.
- **Test.** `TestKnownAWarningCitesTheSamePlaceInStretches`, which is expected to fail.
