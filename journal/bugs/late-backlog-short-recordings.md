# A backlog that comes over four minutes after an outage is not in the recordings

**Found** by a review of [the wait for slow senders](slow-sender-short-recordings.md).

**How it shows.** A sender is silent for five minutes after an outage, and then sends all that it has. The recordings of that time lack its rows.

**Why no wait can fix it.** Take two histories with the same outage. In one, a series has ended for good. In the other, its sender returns with its backlog at some time *T*. Before *T* the cluster has received the same requests in both, so a rule does the same in both.
If it records before *T*, the row is short in the second history, and cannot be replaced: [a second value](../../docs/querying.md#two-values-at-one-time) is stored beside it. If it waits for every *T*, it never records again in the first. Giving up the slots is the same as not recording.

The sender's other series do not tell the two apart, since a sender spreads its series over queues that retry separately. So only the bound can be chosen. A longer one lengthens [the delay of alerts](silent-series-delays-alerts.md) by as much.
A fix needs rows that can be replaced, which would be a new storage format.

**Outcome.** This is a [stated limit](../../docs/guarantees.md#limits). Since [the ruler never writes for the past](../rules-never-write-for-the-past.md), the bound is the tenant's `rule_outage_wait`. `TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit` shows where it lies.
