# A group that was changed as the cluster returned did not wait

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** After an outage of 40 s and a change of one annotation, a true alert resolved, a false one fired, and seven sums stayed short.
- **Cause:** The time of the group's version counted as a sign that the cluster was up until then.
- **Fix:** Only changes from well before the members began to serve count, of any group in the shard. So a new group waits too.
- **Test:** `TestRulesWaitForASenderThatQueuesAndBacksOff`.
