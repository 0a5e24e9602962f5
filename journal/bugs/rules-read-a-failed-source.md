# Rules read a recording that a limit had stopped (open in part)

- **Found by:** an independent test of 0.8.0, whose manual then stated it.
- **Showed as:** A later rule recorded from its source's old or partial rows, once that had passed `query_series`, `query_samples` or `active_series`. After a rate limit, a reader in another group could resume one slot before its source.
- **Cause:** Only refusals held a rule's readers, and only outages made them wait for other groups.
- **Fix:** A query that is too large holds its readers as a 429 does. A write that a limit on series has cut short holds the recordings that read it.
- **Left:** Alerts still read a recording that lacks some series, since holding them would blind them all while the tenant is at its limit. A reader in another group does not wait, as in Prometheus, so it can still record one old row after a rate limit.
- **Tried:** A recording that a limit had refused waited for its sources in other groups, for five minutes at most. That ended the old row in the simulator. But on real processes a drawn group then missed a slot after the limit was lifted, and one 429 would cost five minutes beside a source that always fails. It was taken out.
- **Tests:** `TestARecordingDoesNotReadOneThatALimitHasCutShort`. `TestKnownAfterALimitARecordingWaitsForItsSourceInAnotherGroup` shows the old row, and `TestAfterALimitARecordingReadsWhatThereIsOfItsSource` that there is only one.
