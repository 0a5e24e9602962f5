# An OTLP point with `job` and `exported_job` was rejected

- **Found by** an independent test of clients.
- **How it shows.** The reply said that `exported_job` appears twice.
- **Cause.** The prefix was added once, whether or not that name was taken.
- **Fix.** It is added until the name is free, for `le`, `quantile` and `__name__` too.
- **Cost.** None.
- **Test.** `TestAPointMayHaveAnAttributeAndItsExportedNamesake`.
