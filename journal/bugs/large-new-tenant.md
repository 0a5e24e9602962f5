# A large new tenant once stopped all writes (R18): open, not seen again

**Found by** [a run on 405 nodes](../keepers-at-400.md), whose fixes had only unit and planner tests.

**Tried.** `TestALargeNewTenantStopsNoWritesWhileItSpreads` brings a tenant of 200 times the rate at which a shard splits to 24 simulated nodes, beside a small one.
It spreads to nearly all of them in a minute, and no write of either fails or takes a second. The simulator has no limit on CPU, so that shows the moves and not the load.

**What remains.** A new tenant starts on three nodes, and what those cannot take gets a 503 before any row is stored, as [sizing](../../docs/sizing.md) says.
The run on 405 nodes was not repeated, so the fix is unproven at that size. Its other fault, rebuilds that hung capped disks, is in [checkpoints-hang-slow-disks](checkpoints-hang-slow-disks.md).
