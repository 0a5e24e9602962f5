# A slow sender leaves an outage's recordings short

**Found** by a review of the fix for [made-up-before-senders-catch-up](made-up-before-senders-catch-up.md).

**How it showed.** A sender retried two minutes after an outage. Its rows were recorded as absent for all three minutes.

**Cause.** The wait for senders went by the clock alone.

**Fix.** After an outage, a recording rule asks for the oldest of the latest rows of the series that it reads. It records no slot beyond that, until those series lag no more than they did before. An alert waits for the recordings that it reads, also those of other groups.

**Cost.** Two or more instant queries for each selector after an outage. A series that ends in an outage with no stale marker holds its rules for eight times the outage and at most four minutes. Alerts on senders' own series wait no longer than before.

**Test.** `TestAnOutagesRecordingsWaitForASlowSender`, `TestRecordingsWaitForAsLongAsASenderGains` and `TestASenderThatNeverReturnsDelaysOnlyRecordingsAndTheirReaders`.

It caused [silent-series-delays-alerts](silent-series-delays-alerts.md), and leaves [late-backlog-short-recordings](late-backlog-short-recordings.md).
