# Rules read a recording that a limit had stopped

- **Found by:** an independent test of 0.8.0, whose manual then stated it.
- **Showed as:** A rule recorded from its source's old or partial rows, once that had passed a rate, `query_series`, `query_samples` or `active_series`. In another group it did so for up to five minutes, and alerts fired on sums that lacked series.
- **Cause:** Only refusals held a rule's readers, and only in its own group. Nothing but an outage told other groups that a recording lacked rows.
- **Fix:** The source's evaluator tells the tenant's nodes the times at which its rows are missing or short, and [readers are refused for those times](../shortfalls-of-recordings.md).
- **Cost:** Readers in other groups miss the slots that their source does, and those until its next row. An alert that combines a short recording's series keeps its state for as long as the tenant is at its limit. Nothing is sent while no recording lacks rows.
- **Tests:** `ruler_shortfalls_test.go` in the simulator, with two planted bugs, and `TestARecordingDoesNotReadOneThatALimitHasCutShort`.
