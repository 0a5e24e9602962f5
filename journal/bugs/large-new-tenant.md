# A large new tenant once stopped all writes (R18): fixed on 24 nodes, not tried again on 405

**Found by** [a run on 405 nodes](../keepers-at-400.md), whose fixes had only unit and planner tests.

**Tried.** `TestALargeNewTenantStopsNoWritesWhileItSpreads` brings a tenant of 200 times the rate at which a shard splits to 24 simulated nodes, beside a small one.
It spreads to nearly all of them in a minute, and no write of either fails or takes a second. The simulator has no limit on CPU, so that shows the moves and not the load.

**On real nodes.** `stemma bench fleet new-tenant --node-cores 1 --sticky --live 100000 --newcomer 12 --days 0` brings 1.2 M rows a second to 24 nodes of one core.
The tenant had spread after 7 s, and yet 10,231 of its writes failed in 50 s, right to the end, and only 66% of its rows were saved. So the cause was not the spreading. It had too few shards for a second relay, so one core relayed all its rows.
With [relays for fewer shards, and direct writes for larger pieces](../zone-cut-at-load.md#relays-and-shards-of-a-large-tenant), none failed in 35 s, and only those of the first two seconds took over a second. Each is one run, and other changes lie between them.
Other tenants' p99 still rose 30 to 90 times in the worst ten seconds, in a run whose host was short of CPU.

**What remains.** A new tenant starts on three nodes, and what those cannot take within 3 s gets a 503, as [sizing](../../docs/sizing.md) says.
The run on 405 nodes was not repeated, so the fix is unproven at that size. Its other fault, rebuilds that hung capped disks, is in [checkpoints-hang-slow-disks](checkpoints-hang-slow-disks.md).
