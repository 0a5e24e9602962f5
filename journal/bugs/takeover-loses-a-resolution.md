# After a takeover, an alert that has ended is never sent as resolved

**Found** by an independent check of a recorded run, in which two of a shard's three nodes were killed.

**How it showed.** Alertmanager kept the alert until it expired, four minutes later. In a second run, `ALERTS` had the alert's stale marker, dated within a second of the kill.

**Cause.** The next evaluator knew only the rows, and they do not say what was sent. A marker may be stored by a write that is never confirmed, and then no resolution is sent.
An alert may also be sent as firing while its rows are refused. In both cases the rows show no alert.

**Fix.** Each evaluation leaves a [note](../../docs/formats/alerts.md) of its rule's alerts with all three members, resolved ones included. A takeover starts from the latest note. A noted alert that a later marker has ended is resolved.

**Cost.** One call to each partner for an evaluation that has alerts, and one at a takeover. No evaluation waits for the first. A takeover repeats the last 15 minutes' resolutions, as Prometheus does each minute.

**Test.** `TestAnAlertWhoseEndWasSavedAndNotSentIsResolvedAfterATakeover` and `TestAnAlertWhoseRowsWereNeverSavedIsResolvedAfterATakeover`.
