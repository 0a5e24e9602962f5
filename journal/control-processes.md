# Control in its own processes, on an etcd that never restarts

## Where control runs

**Problem.** The first plan embedded etcd in the storage nodes. The design study found that a member with an empty or old disk
panics its host process, and that an old member with a lagging one formed a quorum and lost 50 of 50 acknowledged writes. Scale
was not the problem: there, an update reached 1,000 watchers in 38 ms. So control has processes of its own.

## Nodes do not speak to etcd

A start must raise its count, check its seal, mark shards and record doubts in one step. As an etcd client, each node would read,
decide and retry against the others, and the simulator would have to imitate etcd. Instead nodes call a controller, which keeps
the state in memory and commits each batch of decisions under one guard. The store is three methods, so the simulator runs the
real controller on a map. The alternative was not built.

A registration on three real processes took 2.5 ms at the median, and 3.2 ms when forwarded (200 each, on a machine at load 200).

## Surviving an old disk

| Option | |
|---|---|
| Restart members on their disks | Loses commits, as above. |
| Pick the best disk by Raft position, and start it with `ForceNewCluster` | Rejected on reading the source: it discards entries past the disk's own commit index, which may have been acknowledged, and the winner may be a learner or a removed member. |
| Read each disk offline, replay its log, and copy the best into a new etcd cluster | Built. |

Transactions carry their own guards, so replaying a log onto a map is a short loop, and our checksums catch damage that bbolt
does not. Disks are compared by a serial inside the data. A tie could set an acknowledged transaction against a takeover that
never committed, so a takeover counts one and anything else two. The copy is committed only once two of three have joined, and
old directories are kept until then.

| Three processes, seven runs, load 200 | Median | Worst |
|---|---|---|
| Active one killed, until the next commit | 1.57 s | 2.07 s |
| Active one stopped cleanly | 22 ms | 33 ms |
| A process rejoins as a voter | 0.16 s | 0.28 s |
| All three restart, until the first commit | 0.25 s | 0.29 s |

Two planted bugs, taking the first disk instead of the best and comparing only two of three, each failed
`TestOldAndLaggingControlDisksWaitForTheGoodOne`. The price: with one of three down, a second cannot restart. An existing etcd
cluster cannot be used, since none of this would apply to it.

## A thousand nodes on one machine

The first run was ready in 172 s. The nodes starved control of CPU, its commits timed out, and every node retried its partners
and asked again for 8,000 records. Two changes together brought it to 29 s: nodes run at a lower priority than control, and
plain records are packed (4.9 ms and 282 kB to encode and decode, against 17.3 ms and 549 kB).

Idle, 300 nodes took 4.7 to 5.5 ms of CPU a second each. A cheaper transport was expected to fix that, and did not. A trace showed
that the cost was waking up, about 0.45 ms a time, once for each survey and again for the pause after it. With all of a node's
surveys falling due together, it is 2.1 ms. With a thread for every core a node had 31, and 1,000 would have used nearly all of the
machine's 32,768 process ids; `--cores` brings that to 16.

Memory was then 18.6 MiB a node and rising, because the runtime lets garbage grow to the size of the live heap. A small, idle node
now collects and returns it, which gives 14 MiB. That last run was ready in 17 s, and control still changed leader twice during it.

## A learner that took itself for a voter

A test of control's disks once hung for four minutes, with both survivors naming a dead leader. etcd starts a joining member with a list in which all are voters,
and marks it a learner only when its replay of the log reaches that entry. In between it had the seed and a leader, so it counted as whole, and deleted its earlier
copy of the records. With more than 100 entries the leader sends a snapshot, which hides this: the first attempt at a test passed for that reason.

Waiting for etcd's own notice of readiness worked, but made the test take 7 s longer, which is etcd's timeout for a lost proposal. So the leader now tells the applicant
how far its log had come, and the applicant is not whole before it has applied that much.
