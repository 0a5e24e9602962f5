# A series that ended before an outage is waited for

**Found** by an independent test of the fixes to rules.

**How it showed.** An alert on a recording fired two minutes after an outage of 10 s.

**Cause.** [The wait for senders](slow-sender-short-recordings.md) took in every series with a row in the 75 s before the outage.

**Fix.** It leaves out those that were overdue by their own spacing. One that ended after the last row of a sparser, live series still counts.

**Cost.** The first look reads five minutes of rows.

**Test.** `TestASeriesThatEndedBeforeAnOutageIsNotWaitedFor`.
