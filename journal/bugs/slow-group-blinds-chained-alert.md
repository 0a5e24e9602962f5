# A slow recording silences an alert through a second recording

**Found** by an independent test of rules.

**How it showed.** With no fault, a recording over a range of a slow one had no rows, and its alert never fired.

**Cause.** It waited for slots that the group never had time to make up.

**Fix.** After two evaluations in a row that leave no such time, rules go by the gaps, as in Prometheus.

**Cost.** None.

**Test.** `TestARecordingLooksBackOnTheRecordingsOfASlowGroup`.
