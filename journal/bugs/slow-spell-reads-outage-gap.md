# After two slow evaluations, a recording reads a gap that is filled later

**Found** by an independent check of a recorded run.

**How it showed.** After an outage and 35 s of slow syncs, `count_over_time(r[30s])` was recorded as 4. All 30 rows of `r` were then made up.

**Cause.** Two overruns in a row passed for [a group that is always slow](slow-group-blinds-chained-alert.md), whose gaps are never filled.

**Fix.** A group that was quick waits a minute for the slots that it overruns, and five minutes for any others.

**Cost.** If it stays slow, alerts on such a recording are that much later, once. A longer spell that then ends still leaves recordings that were made on its gaps, as in Prometheus.

**Test.** `TestASlowSpellDoesNotLetARecordingReadAGapThatWillBeFilled`.
