# Two alerts stayed silent

**Found by** a review of the records.

**How it showed.** `StemmaScrubOverdue` waited 14 days for a scrub that takes one. `StemmaOldWant` never fired on a node that stood in for any shard.

**Cause.** The first had an old default written into it. The second could not tell a stand-in's deferred wants from the node's others.

**Fix.** Nodes export their scrub's interval, and the rule waits twice that. The age of the oldest want leaves out the shards in which a stand-in lacks only
what it defers.

**Tests.** `deploy/alerts_test.yml`, which fails with either old rule, and a case of `TestWants`.
