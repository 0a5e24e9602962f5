# A caught panic passed the gate, and some left no trace

- **Found by:** a review of [the nil dereference](query-nil-dereference.md), whose stack was lost.
- **Showed as:** nothing. A replica's failed read is retried elsewhere, so a client may see no error, and no check of the logs looked for one.
- **Cause:** panics are caught in three places. The review knew only of the first.

| Caught by | Left |
|---|---|
| `sched.Catch`, in reads and rules | A line that neither the history checker nor `test/` looked for |
| The HTTP server | A line at the level `debug`. The history checker looked for it, in logs that never had it |
| Prometheus's engine, which also runs our iterators | No line, since it had no logger. The client got a 422 |

- **Fix:** all three log `a request has failed by a bug` with the stack, and count in `stemma_caught_panics_total`, for which `StemmaBug` fires. `harness.CheckLog` is the one check of a log.
- **Left as it is:** a panic in a tenant's template fails that template, and shows in the alert's text. The PromQL parser prints its own, which the check finds and the counter does not count.
- **Cost:** none until a panic.
- **Tests:** `TestALogWithACaughtPanicFailsItsCheck`, `TestAHandlersPanicIsCountedThoughItsServerLogsNothing`, `TestAPanicInsideTheEngineIsCounted`.
