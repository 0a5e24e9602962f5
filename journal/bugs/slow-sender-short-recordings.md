# A slow sender leaves an outage's recordings short

**Found** by a review of the fix for [made-up-before-senders-catch-up](made-up-before-senders-catch-up.md).

**How it showed.** A sender retried two minutes after an outage. Its rows were recorded as absent for all three minutes.

**Cause.** The wait for senders went by the clock alone.

**Fix.** After an outage, a recording rule asks for the oldest of the latest rows of the series that it reads. It records no slot beyond that, until those series lag no more than they did before. An alert waits for the recordings that it reads, also those of other groups.

**Cost.** Two or more instant queries for each selector after an outage. A series that ends in an outage with no stale marker holds its rules, and the alerts that read them, for eight times the outage and at most four minutes. Alerts on senders' own series wait no longer than before.

**Test.** `TestAnOutagesRecordingsWaitForASlowSender`, `TestRecordingsWaitForAsLongAsASenderGains` and `TestASenderThatNeverReturnsDelaysOnlyRecordingsAndTheirReaders`.

**What no fix can do.** A sender that has gone for good leaves the same rows as one that has yet to retry. Any rule that ever resumes is therefore short for some sender. Past the four minutes, a rule waits only while the slowest series keeps gaining, and at most for the hour that can be made up.

**Still open.** Series that get rows at random times look the same. In one recorded run with such series, one group of nine had yet to resume 35 s after the last fault, probably for that reason. That is `silent-series-delays-alerts`. Going by the median series would end it, but would wait for no sender that has under half of them.
