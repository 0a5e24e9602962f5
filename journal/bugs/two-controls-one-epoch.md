# Two controls could give different records the same epoch

**Found by** the simulator, by chance in another story. It was not tried on real processes.

**How it showed.** Replaced control machines ran on with one member, and changed its shard's record at the very epoch at which the new ones had given its seat to a joiner. A write was saved on the joiner and a second member.
The first member and the third then vouched together, and the answer lacked the write.

**Cause.** Nodes took two records for the same if their keys and epochs were.

**Fix.** A commit, an answer to a poll and a survey also need the same era.

**Cost.** Nine or ten bytes in each poll, and for each shard of a survey.

**The check changed too.** The simulator paired vouchers by keys and epoch. It now fails a pair only if both do vouch for one and the same record, as they did before the fix.

**Test.** `TestRule16RecordsOfTwoControlsAtOneEpochMakeNoQuorum`.
