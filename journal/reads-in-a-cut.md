# Reads while a zone is away

## The problem

No flush, replay or index should be the reason that a query is refused, or waits for long. Three measurements said that they were.

- Six dense nodes at 38 to 46% busy refused the largest tenant's queries when one survivor of a cut flushed.
- On [102 dense nodes](the-target.md#the-fourth-run), 27% of that tenant's queries failed in a cut, after waiting for an index.
- On 408 nodes with a few limping machines, 7.3% of them got a 503 while the cores were a third idle.

**The limit.** The survivors need about 1.4 times their calm CPU. So a cluster that is under 70% busy has the time for every request, and whatever else it does can wait for idle time.

## What the causes were

An execution trace of the flushing node, and stacks taken every 5 s, showed more than the reading of the code had.

| Seen | Cause | Change |
|---|---|---|
| All requests of a node stopped for a second as its flush began. | The flush woke the cells that the node had parked as a stand-in. Any waiter made replay blocking work that gave way to nothing. | Replay is as urgent as its waiter. It stops giving way only for a read after a start. |
| Reads woke stand-ins, up to 38 times in a run. | A ping of 100 ms, four detours of 60 ms in all, a recount's first answer or a keeper's loan each led there. | A node that is replaying is the last resort (`query/detours.go`). |
| A flushing node was overloaded in most samples. | All CPU time counted. | Slices that background work gets because a processor is idle do not. Those that it takes when its patience ends still do, so a flood beside a flush is shed. |
| Refusals followed any stall of half a second. | The backlog fills the cores while it drains. | A tenant's first refusal needs a line of 3 s. After that, half a second is enough as before. |
| Only the heavy tenant waited, for seconds, on a node that flushed. | Its scans and background work gave way in one line, as equals, while the scan held the only turn. | **Not in.** a002830f has background work wait while a request is in that line: beside 200 slices of a request, two tasks took 2 in place of 400. But it slows a heal beside a flood of long queries, no clean run on real nodes compared it, and no fleet ran it. The last two runs of the table below had it. |
| After a flush, a sixth of a node went on checking series. | All are new to the next head, and a read was passed on only above 16,384 of them. | It is passed on wherever it would queue. |
| In the return, every request stopped for seconds, with the core half idle. | Reading the log back for a release gave way to nothing, and kept the only processor through each direct read. | It gives way before each window. |
| Replicas that nobody read had no index when the cut came. | An open day was indexed once it was quiet, or after 15 minutes. | A large part is indexed at the second look. A query that waits tries the other replica again every 2 s. |

### Limping survivors

`TestLimpingSurvivorsCostOnlyTimeAndWakeNoStandIn` pairs survivors that are fit, late or swamped with a third member that is frozen, down or a stand-in. The old build failed 7 of its 27 cases, with all three of the fleet's messages, and the new one fails none.

| Cause | Change |
|---|---|
| A poll was given up as futile once one member had refused a read and the other had been silent for 30 ms. | Only three members that refuse make it futile. |
| A ration charges a read's waits, so a slow node's is soon used up, even if no other member has the rows. | While a member is away, a read that none can take over is refused only beyond 64 of the tenant's. |
| A refusal was tried again for 100 ms, and lasts a second. | It is waited out, for up to 10 s. |
| A question ended after 2 s, and a poll after 3, however alive the member was. | Each question has longer than the last. A member that answers other calls has 10 s. |
| A router's own stall counted as its members' silence. | It does not. |

## Runs

These are six nodes of one core and 4 GiB with 3.75 M series, under `stemma bench load` with 500 tenants. A zone is cut off, and 65 s later one survivor is told to flush.
The cores were the run's own, but the machine and its disk were shared and very busy. The same load made the calm 42% busy in one run and 56% in another, so **compare by the calm, and trust the counts more than the times.**
Each line is one run. The p99s are of all tenants' queries, in ms: the first ten seconds', and then the worst ten's. No answer was wrong.

| Build | Calm | Refused: in the cut; the return | Stand-ins woken by reads | p99: first; the cut's worst; the return's |
|---|---|---|---|---|
| Before | 32% | 40 | 6 | 6.6; 428 |
| Before | 42% | 102; 551 | 38 | 14; 532; 3,903 |
| First detours, and spare time is no load. The flush came after 40 s | 54% | 217 | 2 | 44; 760 |
| All detours, replay gives way, and the line of 3 s | 48% | **None** | None | 15; 94 |
| The same, with earlier indexing and exact copies | 64% | 365 | None | 24; 4,421 |
| And reads of a new head are passed on | 56% | **None**; 10 | None | 24; 111; 2,770 |
| And reading the log back gives way† | 54% | **None**; 472 | None | 36; 165; 6,700 |
| And background work waits for heavy queries† | 59% | **9,560 in all** | None | 358; 8,938; 8,296 |
| The same† | 67% | **None** | None | 1,318; 1,123 |

† These runs came after midnight, so the fill, which begins three hours back, left each busy node with two days' heads. Those were at half of their bound, and two or three nodes flushed from the calm on.
That is a harder scene, and its calm includes the flushes. The last line had a fifth less load than the two before it.

- **The p99s miss the target of 2.5 times calm.** At 48% the flush's worst was 37 ms, which meets it. The worst of all, 6.4 times calm, came as the stand-ins were seated, and writes had the same.
- With reading back giving way, the writes' worst p99 in the return fell from 1,266 ms to 150.
- **What the last change gains on real nodes is not measured.** The run that was to be compared with the last line was spoiled by other work. Only the stacks and the count of slices speak for it.
- The changes were not run one by one, since each run takes three minutes of eight cores.

With three of six nodes limping on two shared cores (`bench fleet zone-cut --limping 3`, 120,000 rows and 300 queries a second), neither build failed a request in the cut or the return.
The largest tenant's worst p99 was 631 ms against 1,193, with calms of 288 and 406. Both runs failed a few requests in the calm. The new build's had a stall of 8 s there, which led to the last row of the table above.

## What is left

- **A node whose heads are over half of their bound flushes as blocking work,** which takes up to half of a core and counts as load. If requests need two thirds, its heavy tenant is shed. That is the run with 9,560 refusals.
- A query whose replicas all lack their index still waits for one, for up to 30 s.
- A survivor that answers nothing at all for 3 s fails the queries that need it, since that cannot be told from its death.

## Not built

| Option | Why not |
|---|---|
| A stand-in reads only the wanted writes from its log | It holds only what came since the cut, so the survivors must be read anyway. They get the same writes within milliseconds. |
| Charging a ration by CPU time | A node has no measure of that for one read, and the wall time is what protects a swamped node in a flood. |
| Leaving all background work out of the load | Its patience gives it a ninth of a full node, so no flood would count while a flush ran. |
| Pacing the log's reading back by the disk's budget too | A pass could then take minutes, and nothing can interrupt it. |
| Scans that share one pass over an unindexed part | The index is that pass, and lasts. |

## What it costs

- A real overload grows the heavy tenant's line to 3 s once, before it is held at half a second.
- If the only rows are on a stand-in, and a member is alive but does not supply them, the query waits 5 s for that member first.
- Some parts are indexed and then merged or moved away.

## Wrong guesses

- **That reads woke the stand-ins.** They did, but the stall at the start of a flush was the flush's own replay.
- **That a heavy tenant's queries are too short to give way.** That holds for heads. Once they read parts, they take over a millisecond.
- **That the return's stalls were slow commits.** Those took 1 to 3 ms throughout.
