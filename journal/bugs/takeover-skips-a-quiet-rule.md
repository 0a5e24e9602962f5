# A takeover never records what a quiet rule missed

**Found** by an independent test of rules.

**How it showed.** `up == 0` held for two seconds of a takeover, and was never recorded.

**Cause.** An empty answer leaves no row, so a rule with no rows was taken to have missed nothing.

**Fix.** An evaluator tells its partners how far it has come, and the next one makes up every later slot. If nobody remembers, it goes over the whole hour.

**Cost.** After all members have restarted, a group with no rows repeats up to an hour of queries.

**Test.** `TestWhatAQuietRuleMissesInATakeoverIsMadeUp`.
