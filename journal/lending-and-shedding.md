# Lending idle cores, and shedding in order

## Problem

On twelve nodes of one core, 61 to 64% busy and with no fault, the queries' p99 was 24 to 65 s. Two thirds were served in the worst ten seconds, and the largest tenant sends the other third.

Goroutine dumps of three such nodes had 35 of 45 waiting tasks in `Call.awaitPlace`. Three things add up:

- A heavy tenant ran two queries on a node of one core, and each kept its place while it waited for peers. So its rate was two divided by its latency, however idle the core was.
- That latency included waits for the node's one turn, which the tenant's own writes kept while they slept off their replicas' work. Its writes waited behind its queries in the same line.
- Nothing was refused for 10 s. A client with a bounded number of senders never fills such a line, so the backlog grew in the client.

**That run itself has not been repeated.** Only four cores were at hand. Three nodes show the symptom from about 75% busy. Twelve nodes on three cores did not show it at 64%, probably because no tenant was heavy on any of them.

## Design

| Change | Why this way |
|---|---|
| A write holds a *pace* as well as a turn, and keeps only the pace while it sleeps. It goes first in its tenant's line for turns. | A flood of writes is paced as before. |
| A heavy tenant borrows up to four times its places, while none of its tasks waits for a processor and the node is not overloaded. | The study's `share` lent them always, and moved the pain to other tenants. |
| Turns are lent up to the number of cores, while Go's run queue is short and the process gets the CPU time that its turns take. | A turn lasts a millisecond, so nothing has to be taken back. |
| A node is overloaded while its own CPU time is over 90% of its cores, and heavy tenants' queries have under half of them. | The study's `writesfirst` went by late writes, which a slow disk causes too. |
| It then refuses a heavy tenant's new queries at once, if their line has stood for half a second. | The study's `codel` ends every wait after half a second, which would refuse most panels of one large dashboard. |
| A waiter looks at its line's pace after 0.9 s, and gives up if its place cannot come in time. | A fixed limit of a second would refuse what can be served. |
| The second and third readers of half the shards and shelves are swapped. | The first reader stays, and so do its caches. Of 96 shards, a lost member's next seat read 64. Each survivor now reads 40 to 56. |

Light tenants are never shed for CPU, since one tenant's flood of writes fills the cores too.

## Runs

```sh
GOGC=800 stemma bench fleet zone-cut --nodes 3 --node-cores 1 --series 600000 --before 4 --tenants 100 --live 450000 --queries 1500 \
  --sticky --calm 6s --hold 15s --days 3 --verify 0.002 --dir TMPFS --timeline seconds.csv
```

The calm was about 75% busy, and the cut about 90%. The machine was shared, and the load generator often filled its one core, so **the p99s are mostly noise**.
The steadier figure is *backlog*: the seconds of the event in which the median of the largest tenant's queries was over 250 ms, and five times the others'.
The p99s are of the worst ten seconds, in ms, and the queries' leave out refusals. No answer was wrong, and no other tenant was refused anything.

| Build | Backlog, of seconds | Largest's queries | Refused | Slowest refusal, s | Others' queries | Largest's writes |
|---|---|---|---|---|---|---|
| 0.7.1 | 21 of 36 | 1,844 | 0 | | 517 | 493 |
| | 36 of 37† | 4,437 | 0 | | 1,438 | 958 |
| | 14 of 36 | 3,407 | 0 | | 1,052 | 1,059 |
| Only the writes' own pace | 11 of 31† | 3,074 | 0 | | 970 | 539 |
| Only lent places | 9 of 34 | 1,442 | 0 | | 678 | 631 |
| Those two | 9 of 34 | 2,226 | 0 | | 771 | 739 |
| Only shedding | 21 of 35† | 5,149 | 1,038 | 0.19 | 1,829 | 1,658 |
| All three | 2 of 35† | 814 | 1,258 | 0.19 | 525 | 252 |
| | 3 of 33 | 2,233 | 831 | 0.89 | 1,875 | 1,527 |
| | 0 of 33 | 531 | 562 | 0.13 | 214 | 222 |
| All three, on a later base | 7 of 28 | 3,510 | 868 | 1.8 | 2,275 | 2,955, and 29 refused |
| | 0 of 29 | 392 | 203 | 0.03 | 327 | 302 |

† The run stalled in the calm, and began the cut with a backlog.

Each of the first two changes about halves the backlog, in single runs, and the rest goes only with shedding. The refusals are 1 to 7% of the largest tenant's queries.
Nodes of one core have no turn to lend, so these runs say nothing of that.

Earlier runs with 2,000 tenants were spoiled by other jobs or by a full generator. At 330,000 rows and 1,500 queries a second, 0.7.1 refused 728 writes and the largest tenant's queries took 42 s, against none and 12 s.
At 230,000 and 700, which is 49% busy, both builds served everything, with worst p99s of 77 and 62 ms. One run with only the writes' own pace collapsed while each node got half of its core, and took 84 s to three copies.

`bench fair dashboards --calm 2s --duration 7s` ran with three nodes and the load on the same four busy cores. Each cell has three runs, in turn with 0.7.1's:

| | Others' query p99, ms | 0.7.1 | The customer's queries a second | 0.7.1 |
|---|---|---|---|---|
| No lent turns | 32, 27, 82 | 33, 54, 57 | 128, 224, 127 | 129, 110, 113 |
| Turns lent by the run queue alone | 77, 89, 47 | The same | 149, 145, 211 | The same |
| And only if the process gets its CPU time | 167, 53, 22 | 110, 52, 16 | 104, 186, 259 | 63, 142, 278 |

All of the others' requests were served. **What lent turns gain and cost on cores of a node's own is not measured.**

## Wrong guesses

- **That a short run queue means an idle core.** Nodes that share their cores each see one.
- **That a line's recent pace predicts it.** The 29 refused writes followed a stall of the node. A gap between two moves now counts for 100 ms at most, which only a unit test has checked.
- **That more places are the cure,** or that they only move the pain. They help while the core has time, and not after.

## Writes go first, and hear sooner

| Change | Why this way |
|---|---|
| Once writes have taken over 250 ms for 15 s, each such write makes the node overloaded for 2 s. Only those count that end while its cores are full. | A heavy tenant's queries can fill the cores and delay writes. |
| It also makes a lone tenant's queries stand as a heavy one's, for 10 s. | Making the tenant heavy would halve its writes too. |
| A write is refused after 0.9 s if its line moves too slowly, or if another of its tenant's has just been refused. | A fixed second would refuse writes that a move or a failover holds up briefly. |

Only unit tests show the last two. The first was part of [another change's runs](starting-at-full-load.md#runs).

At first one late write was enough, and it also counted if tasks had been queuing for a core, as under a quota. Under the race detector on a crowded host, a load of three seconds then had 21 of its 318 queries refused, in `TestHistorySendsEveryProtocolAndHasReplicasEvaluate`.
With 5 s, two of three runs on still busier cores failed, since the load's writes went on for 12 s. A write may wait 3 s and run for 8, so it is now 15 s, which `TestAFewSecondsOfLateWritesHoldNoQueryBack` holds.
A long load on a crowded host was refused queries too, in `TestKeepersOnS3KeepEveryPromise`, which no wait would cure. So queuing tasks no longer count, and **a node that gets only part of its cores sheds no query for overload.**
**The runs below and that change's were made with the first rule,** and have not been repeated.

The zone's cut above ran twice more, with `--live 300000 --queries 900 --busy 0.7`. The calms were 64% and 73% busy. Every write and every query of the other tenants was served.
The largest tenant had 674 and 446 queries refused. In the first run another 1,897 of them failed, and their cause was not kept.

`bench fair burst --node-cpus 8/9/10 --rate 10000 --queries 60 --duration 12s` ran once on each build. The others' p99 rose 7.6 times for writes and 9.3 for queries, against 19 and 15 on 0.7.1.
**That misses the goal of five,** on nodes of one core of a busy host. The flood had 15 requests a second refused, where 0.7.1 had none.

## Not done

- The first writes of a stall are told after 3 s, and one that was admitted may fail after 8.
- A line that moves under ten times a second is seldom refused early.
- Heavy writes borrow nothing, since their work is on other nodes.
- A router sheds by its own CPU, and knows nothing of an overloaded replica's.
- Heals have their old place in the order.
- An import stops at the first batch after its client's close has arrived. That close queues behind the bytes that were already sent, and only sending the client something would show it sooner.
