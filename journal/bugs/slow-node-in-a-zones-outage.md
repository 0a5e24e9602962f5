# One slow node fails a large tenant's writes when a zone is lost: open

**Found by** [a cut of 408 nodes](../fleet-on-many-machines.md#the-lost-zone), in which 4% of them failed for ten seconds.

**Cause.** Until a shard has its stand-in, each write needs both members that are left. The move needs the slow one too. A large tenant's request needs all its shards.

Nine simulated nodes got 100 such requests in the 20 s after a cut, with three seeds:

| Delay of each message to or from one survivor | Failed |
|---|---|
| 0.2 or 0.4 s | 0, 0, 0 |
| 0.8 s | 0, 0, 7 |
| 1.2 s | 19, 18, 66 |
| 1.6 s | All |

**Tried.** Such shards [get their stand-ins sooner](../a-lost-zones-slowest.md). Nothing more was tried. The writes get a 503, and no row is lost.

**Test.** `TestKnownALargeTenantIsServedBesideASlowNodeWhenAZoneIsLost` is expected to fail.
