# An outage's recordings are made up before its rows arrive

**Found** by an independent test of rules.

**How it showed.** After a minute without nodes, a rate of 10 was recorded as 0 for the whole outage.

**Cause.** Debts were paid straight after the first evaluation. Only alerts waited for senders.

**Fix.** Every rule that reads rows [waits after an outage](../evaluating-rules.md#outages), and what it misses meanwhile is made up afterwards.

**Cost.** Recordings resume up to 45 s later. No wait suffices for every sender, and the manual says so.

**Test.** `TestAnOutagesRecordingsWaitForItsRows`.
