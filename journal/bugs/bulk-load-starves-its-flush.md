# A lone tenant's bulk load starved the flush that it waited for

**Found by** [a benchmark of dense heals](../dense-heals.md#a-lone-tenants-bulk-load).

**How it shows.** Two nodes of one core and 1 GiB, with the third down, get 480,000 series from 30 unpaced senders of one tenant, 40,000 rows to a request. The heads fill, and writes get a 503.

**Cause.** A lone tenant may use the whole node. Even the most urgent flush gave way after each 0.4 ms, and then waited for every request that was ready to run. So did the indexer, whose count of the heads starts a flush.

**Fix.** Neither gives way once three quarters of `--max-head-bytes` are in use. Each figure is one run of 30 or 40 s, on a machine with other work.

| Build | Million rows a second | Failed writes |
|---|---|---|
| Before | 1.3, 1.8 | 30, 11 |
| Before, with 50 tenants | 1.7 | 5, for their shares |
| The flush does not give way | 2.1, 2.1 | 0, 1 |
| Nor does the indexer | 2.2 | 0 |

The first ten seconds, in which nothing is flushed yet, save about 3 M rows a second. The heads still fill for moments, which writes wait out.

**Cost.** While the heads are that full, a request can wait 10 ms for a processor at each hop, and not 0.4. That was not measured.

**Test.** `TestAFlushStopsGivingWayBeforeTheHeadsAreFull`.
