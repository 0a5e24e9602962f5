# Of a burst of alerts, the same ones were dropped every minute

- **Found by** an independent test of rules.
- **How it shows.** Of 6,400 alerts, 1,800 never reached Alertmanager, and nothing said so.
- **Cause.** Prometheus's notifier has a queue of a fixed size, and drops the oldest. Repeats came in the same order.
- **Fix.** The ruler has a queue of its own, with one place for each alert, and [a limit in bytes](alert-queue-has-no-bound.md). A repeat keeps that place. What a failed request loses is logged and counted in `stemma_ruler_alerts_dropped_total`.
- **Cost.** About 200 bytes and a copy of its labels for each waiting alert and Alertmanager.
- **Test.** `TestEveryAlertOfABurstArrives`.
- **Not chosen.** A larger queue only moves the limit.
