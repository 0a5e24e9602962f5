# A backlog that comes over four minutes after an outage is not in the recordings (open)

**Found** by a review of [the wait for slow senders](slow-sender-short-recordings.md).

**How it shows.** A sender is silent for five minutes after an outage, and then sends all that it has. The recordings of that time lack its rows.

**Why it is open.** Until it sends, its rows are exactly those of a sender that has gone for good. A rule must record the same in both cases, and a saved row cannot be replaced. So every bounded wait is too short for some sender,
and without a bound one ended series would stop a recording for ever. A longer bound only moves the case, and leaves dashboards empty for that long after nearly every outage.

**Test.** `TestKnownRecordingsHaveTheBacklogOfASenderThatWasSilentForFiveMinutes` is expected to fail.
