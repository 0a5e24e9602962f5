# One slow node failed a large tenant's writes when a zone was lost

**Found by** [a cut of 408 nodes](../fleet-on-many-machines.md#the-lost-zone), in which 4% of them failed for ten seconds.

**Cause.** Until a shard has its stand-in, each write needs both members that are left. The move needs the slow one too. A large tenant's request needs all its shards.

Nine simulated nodes got 100 such requests in the 20 s after a cut, with three seeds:

| Delay of each message to or from one survivor | Failed |
|---|---|
| 0.2 or 0.4 s | 0, 0, 0 |
| 0.8 s | 0, 0, 7 |
| 1.2 s | 19, 18, 66 |
| 1.6 s | All |

**The failures were our own timeouts.** A round trip of 3.2 s fits in a request's 8 s. But the call to a replica, a coordinator's wait and a relay's pool each ended after 3 s, and each retry met the same slow node.
Those limits exist so that another member can be tried. Now a step that reaches its limit goes on, for as long as a request, if another member of the shard is silent (`ingest/patience.go`).

| Tried | The story's 25 writes, with delays of 1.6 s |
|---|---|
| [Stand-ins come sooner](../a-lost-zones-slowest.md) for such shards | Fail. Control needs longer than that to find the node slow. |
| A step that *begins* while a zone is known to be cut off has 8 s | Fail. The first calls begin before anyone knows, and their failure stops the link and drops its queue. |
| Every step always has 8 s | All saved. Not kept, since lost calls would hold a link's four lanes long after any brief cut. |
| It is decided when the 3 s are over | All saved, with three seeds. |

The cost is one more goroutine for each call, which was not measured. A member that needs over about 4 s for a round trip still fails writes, since they may wait one round for a lane.

**Test.** `TestALargeTenantIsServedBesideASlowNodeWhenAZoneIsLost`. [Why the stand-ins were late on 408 nodes](../late-stand-ins.md) was another bug.
