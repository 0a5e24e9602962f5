# An old disk went on vouching while the rebuild waited

**Found by** an independent test of the fix of [old-control-proves-an-old-disk](old-control-proves-an-old-disk.md).

**How it showed.** An old control had proven an old disk, and then heard a node that remembered a later time. For as long as its rebuild waited for an absent node, answers lacked saved rows, unmarked,
and `forget` passed for the node that had them.

**Cause.** Only the end of the rebuild took the proof back.

**Fix.** A rebuild ends all waiting heartbeats when it begins, and names its suspects in each round. It answers their heartbeats with `ErrSuspect`. Such a start counts as unproven, and vouches for nothing, until it has the rebuild's records.

**Cost.** A suspect's shards need both other members for a query from the start of the rebuild, not from its end. If control goes away meanwhile, that lasts until it is back.

**Left.** The news takes a few round trips, and [does not reach a node that is cut off from control](cut-off-old-disk-vouches.md).

**Test.** `TestRule15AnOldDiskDoesNotVouchWhileTheRebuildWaits`.

That fix has since been replaced: [control no longer gives such a proof](../control-never-acquits.md).
