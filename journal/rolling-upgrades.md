# Upgrades with no stop

## The problem

Each of the first five releases raised the version of its messages, and a process refused any version but its own. So every upgrade
was a full stop, which a fleet that customers alert on cannot take. The pieces for something better were there: unknown CBOR keys were
ignored, and a later stored format stopped a start.

## The decision

The cluster has one version, which control stores. A build supports two, and sends and stores what the cluster's says. `stemma upgrade finish`
raises it once every process has reported the new release. Until then any process can go back, and afterwards the old release's
own checks keep it out, since control's values and each node's index then have a format that it does not know.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Agree on a version for each connection | It covers messages only. What a node stores must also suit the binary that it may go back to. |
| Raise the version as soon as the last process is new | The way back would close in the very second in which the new release first carries all the load. |
| A flag for each feature | Every combination would need testing, and no old code could ever be deleted. |
| Require every node to be up at the finish | It needs nothing stored, but among 400 nodes one is nearly always down. |
| Write a new index at the finish | Every node would write a checkpoint in the same second, with acks waiting, and a full disk could not. The header is one sector, so it is rewritten in place, with one fsync. |

## What had to be right

- **An old control drops fields that it does not know.** A node's build is stored in its entry, and is lost whenever a control of 0.6.0 rewrites that. No report
  means the old release, so the loss only delays a finish, and the node's next heartbeat makes it good.
- **An old node on an empty disk has no index to stop it.** Control refuses its registration. It could not have read a refusal at version 7, and would have tried for ever, so a refusal has the version of its request.
- **A node takes the version from any message of its cluster,** so that all follow even if control dies right after the finish. A process that does not know its cluster's
  identity takes none, or a stranger of the same name could shut the old nodes out.
- **The index is barred before anything new is in it.** The store asks for the version at each commit, so no feature has to remember the order.
- **An old copy of control may remember a node as new that has since gone back.** The first version of the finish believed it. It now waits until most nodes have beaten in the present term.
- **A control process of 0.6.0 cannot say what it runs.** It refuses the question as an unknown method, and that is taken as its answer.

An old control process on an empty directory does not exit after the finish. It cannot read its peers' answers, so it never joins, and logs why.

## The tests

The usual golden file, which every change updates, would be a steady source of merge conflicts, and would teach people to update it unread. The reference
is therefore the last release's own source, described once. Additions pass with no edit. Anything else fails until a line says why it is safe.
On its first run it found ten such differences that had been made in the half hour before. Each was a removal that both releases can do without.

The simulator has one build, so an "old" process there has only the old version. Of its first 200 seeds, 46 failed because of the test itself: an old control answered
a finish with "version 6", which the operator took for success. A node of the next release would have made the same mistake, and now checks. One more seed found a fault that
restarted a destroyed machine. The other 199 then passed, and 162 of them finished in the middle of a storm.

Only a real build shows that the old code copes, so the gate builds 0.6.0 from the history and rolls it forward, back and forward under the history checker.

## The runbook on 30 nodes

Thirty nodes in three zones and three control processes of 0.6.0 ran as processes on six cores of a busy machine, with TLS, and with the clients on the same cores.
The commands of steps 2 and 4 were cut from the runbook and run unchanged. Step 1 named local processes in place of `ssh` and `systemctl`. The load was
`stemma bench history remote --rate 20000 --queries 80 --backfill 0.1` for 40 tenants, sent straight to the nodes. Each node held only a minute of it.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Step 2, in all | 14.5 s | 14.9 s | 18.2 s |
| Control's share of that | 6.9 s | 6.8 s | 6.9 s |
| `upgrade finish` | 0.11 s | 0.11 s | 0.17 s |

| p99 of writes, of queries | Requests of each, in a run | 1 | 2 | 3 |
|---|---|---|---|---|
| The 50 s before | 3,900 | 89, 32 ms | 88, 35 ms | 91, 43 ms |
| All of step 2 | 1,100 to 1,450 | 782, 815 ms | 601, 731 ms | 1,043, 1,076 ms |
| While control restarted | 540 | 94, 41 ms | 91, 35 ms | 99, 42 ms |
| While the zones restarted | 600 to 900 | 878, 981 ms | 734, 786 ms | 1,192, 1,219 ms |
| The 10 s from the finish | 790 | 91, 38 ms | 88, 43 ms | 88, 47 ms |

The checker found no violation in any run. No query failed. Three of the 3,713 writes during step 2 lost their connection, each to a node that had been told to stop
under 0.2 s before. No request to a running node failed. The slowest request took 2.8 s.

Restarting control and finishing cost the clients nothing that these samples can show. A zone's restart made requests slow for about two seconds.
Ten processes were then starting on the cores that served the clients, which separate machines would not do. How much of the delay that explains was not measured.
With terabytes on each node, a start and its check of parts take longer, and so does the wait before each zone.
