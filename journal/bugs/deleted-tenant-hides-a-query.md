# A query across a live tenant and a deleted one could not be seen or killed

- **Found by** an independent test.
- **How it showed.** `stemma queries list` was empty, with no warning, while the query ran.
- **Cause.** A query was hidden if any one of its tenants was deleted.
- **Fix.** It is hidden only if all are.
- **Test.** `TestAnOperatorSeesKillsAndBlocksAQuery`.
