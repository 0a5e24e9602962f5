# Status and verify

## Status in two rounds

**Problem.** Heal time is measured by polling status, so it must be quick while a node is dead or frozen. But a member's check
waits for its partners, and on a slow disk that takes long. With one time limit, a short one never sees a slow cluster converge,
and a long one stalls every poll behind a frozen node.

A first round of pings separates the cases. If anyone is silent the cluster cannot have converged, so the checks get 300 ms;
otherwise they get 10 s. Control is asked beside this and its answer is cached, so it never holds status up for more than 250 ms.
On six nodes with one frozen, `stemma status` took 0.6 s. Under 150,000 rows/s with no fault, 200 polls in a row all said
converged, in 9 ms at the median on a machine busy with other work. The short limit went when status began to [count copies](counting-copies.md)
with a node down: members are now told who was silent, and do not call them.

A wrong first version took a node's proof and holes only from its report at the newest epoch. During a drain, healthy nodes
flickered to unproven for having answered a moment before a change. Now only `converged` needs the epochs to match.

## Verify under ingest

**Problem.** Replicas under ingest never hold the same rows at the same instant, and rows carry no write id, so there is no
common cut to hash.

| Option | |
|---|---|
| Compare only rows older than some time | Late rows and backfill still differ, and the newest rows go unchecked |
| Retry until the hashes agree | A hot series may never agree, and a real fault looks the same |
| Hash by key and hour, and settle those that differ by their rows | Built |

Rows only grow. So whatever one replica showed, another must show once its index claims all that the first held. If it then lacks
a row, its index lies; if it never gets that far, it is merely behind. Only the keys and hours of writes in flight take this path.
At first sums were of whole days, and one write in flight to a small tenant had replicas exchange its entire day. On a busy shared
machine, three replicas of 45 M rows in one shard take 3.9 s; 32 M take 7.2 s, with no false alarm, while 1.5 M rows/s arrive.

Three mistakes showed on a real cluster. Any new epoch voided a scan and counted as a failure, so slow scans of a shard that kept
splitting ended as "unchecked"; now a scan is void only if its node has left the shard, and that is retried freely. Progress
counted shards, and stood at 98% with no row read because one tenant left most shards empty; it now counts writes. And replicas
that have all lost a row agree with each other, so verify also reports holes.
