# Control among starved machines

Build 975d1fd5 ran on 102 dense nodes, each a virtual machine of four cores, with 12 M rows a second from 12,000 uneven tenants. The hosts withheld up to three quarters of some machines' CPU.
Control's log and the nodes' goroutines showed five faults. Each fix has a test that fails without it, and **none has run on those machines yet.**

## A release that waited for a flush

One node was offered its 29 seats every six seconds for a minute, and every move timed out. Meanwhile each status took 10 s. The first guess was that the node was too starved to finish a move.
But it failed on the lightest shards too, and its log had no release between one that began before the trouble and the next, 152 s later. Four other nodes' dumps had a release waiting for a flush, and 22 dumps had a census waiting for the keeper's lock.

A release held that lock, and kept all the node's joiners from inheriting, from its last check until its end. In between it flushes, which on a dense and starved node takes minutes.

| Option | Verdict |
|---|---|
| Hold up only the joiners of the same keys | It leaves the lock, and so the slow status and the stalled keepers. |
| Flush first, and then take the lock | The release must still wait for whichever flush has begun since. |
| Take the lock and check the records for each of the two steps that give something up | Chosen. A release whose epoch passes while it waits now ends with nothing deleted. |

The story `TestAJoinerWaitsOutItsRelease` used the wait for a flush to hold a release open. It now stalls the write of the index, and still catches its planted bug.

## Seats that were offered again and again

A second node really was too slow to fetch the writes in flight, and 576 moves to it were abandoned. During each, its shard had no member to spare.
A seat that a node has failed to take is now offered only while fewer than two are moving to it, the longest waiting first. A pause that doubles was not built: it would still have begun all the moves together, and would delay a node that has recovered.

## One weak node made all seem swamped

In the first two minutes control made 739 moves for swamped nodes, 440 of them within the largest tenant, and moved one shard of small tenants ten times.
[Each shard of a tenant that swamps any node](starting-at-full-load.md) weighed 0.75 of a node. That tenant had 130 shards, so one node's word put nearly every node above twice the mean.

Now the tenant's seats are raised to no more than 0.75 on the mean node together, and that weight relieves only a node which itself names a tenant. The planner's model spreads a new tenant with the same moves as before: 168 on 408 nodes.

## Uneven stand-ins

When a zone was cut, one survivor got 108 stand-ins and the median nine. A node that lacks writes in a quarter of its seats was passed over, and just then most probably did.
Stand-ins' own seats count as not lacking, so each one that a node got made it look better. Under the brake, lacking writes no longer counts. In the planner's test of this, the favoured node had over five times the load of the others, and now has the same within a fifth.

## Machines that get a third of their CPU

These set the pace of the largest tenant, whose requests need every shard. They were found slow for seconds at a time, and only two were ever evicted.
This is the share of the CPU that some machines wanted and got, in per cent, for every other half minute:

| Machine | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| The median | 79 | 87 | 84 | 71 | 74 | 73 | 76 | 89 | 85 | 86 |
| n88 | 42 | 44 | 41 | 23 | 35 | 31 | 28 | 26 | 32 | 31 |
| n48 | 82 | 97 | 98 | 99 | 53 | 30 | 24 | 33 | 37 | 36 |
| n57 | 83 | 98 | 52 | 29 | 55 | 80 | 80 | 98 | 88 | 53 |

| Option | Verdict |
|---|---|
| Weigh every node by that share | It swings within a minute or two on most machines, so seats would never rest. |
| Evict sooner | All the node's load then goes to stand-ins, and comes back once it has been idle for a while. |
| Take load away for as long as the node is found slow | It would cover quotas and slow processors too. But the evidence ends when the load does, so it would hunt. Not built. |
| Weigh only a node whose cores are full, and which gets under 60% of the median's share. Keep that for five minutes | Chosen. Steal time does not end with the load. |

The node carries what it lacks as a load of its own, so the usual balancing moves its seats. One that gets under half is relieved at once, and the others once the rates are steady.
The thresholds are from this one run. Nothing is moved while a zone is away, and clients that stick to a starved node are not helped.
