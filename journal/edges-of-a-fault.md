# The edges of a fault

## The problem

In every run on many machines, all four kinds of request had a p99 of 2.0 to 2.2 s in the first second of a zone's cut. [The guess](the-target.md#what-is-left-the-largest-first) was that nodes waited that long for a lost peer.
A zone's restart by the runbook failed 1.8% of the largest tenant's writes, and no kind had a p99 under 1.6 s.

## The two seconds were the sender's own

**The guess was wrong.** In the simulator, a zone's cut added 3 ms to the slowest write on a survivor, since writes are relayed and coordinated in their router's zone.
The load gives up on a connection after 2 s and tries the next URL. It left out the requests that *failed* on a lost node, but counted these, which succeed.

To show that, one of three healthy nodes lost only its port for clients, so that the store had no fault at all. These are single runs on a shared machine.

| The worst p99, in ms | The largest tenant's writes | Others' | Its queries | Others' |
|---|---|---|---|---|
| Before | 2,004 | 2,005 | 2,004 | 2,004 |
| With those requests counted apart | 61, and 88 in a noisy calm | 65, and 105 | 8.0 | 6.5 |

**That changes the measure, and no client's wait.** A request that is sent to a lost machine waits for its own sender, or for the load balancer, and the manual now says so.

## Where nodes did wait

`TestNoRequestWaitsLongForNodesThatHaveJustGone` has nine nodes, on which a commit takes 40 ms and an answer to a query 5. The slowest calm write takes 120 ms, and the slowest query 12.
These are the slowest requests, in simulated ms, of three seeds.

| Lost | Request | Before | After |
|---|---|---|---|
| One node | A large tenant's write | 670; 1,311; 1,785 | 428; 428; 426 |
| A zone | A write | 121 to 123 | The same |
| A zone | The count of a tenant's series or rows, which a write with limits waits for | 1,002; 1,108; 1,751 | 385; 297; 404 |
| The node that counts them | The same | Not measured | 635; 672; 697 |
| Either | The look at the limits that confirms a refusal, or a relabelling | 1 to 1,002 | 1 to 31 |
| Either | A query | 12 to 119 | The same |

A write was hedged after six times the usual, if the budget allowed. Otherwise its node was pinged then, and had as long again to answer. So the slower the fleet, the longer a lost node went unnoticed.
Now the endpoint pings a node once a call has taken twice the usual time. The node has gone if others go on replying for 100 ms while it does not, and every caller then knows.

| Option | |
|---|---|
| Hedge sooner, or without a budget | Not built. A limping fleet would do its work twice. A node that answers a ping is still left only within the budget. |
| Judge a ping by time alone | Not built. A router that stalls would find all its peers gone at once. |
| Leave a counter after the same 100 ms | Not built. The next must first read the tenant's series, which costs more than a stall. It is left after 500 ms, or with its zone. |
| End a write that one replica has refused once the other has gone | Not built. Its rounds would run out in a second, where today the silent one may still answer within three. |
| Ask a third member sooner in a poll | Not built. It would save a query about a third of its 119 ms, and cost each long scan a call. |

A shard whose seat is moving has only two members that count. If one of those is lost just then, its requests still wait for control to abandon the move.

## A zone's restart

`bench fleet restart` took a node's clients away before it stopped, and gave them back once it was ready. No runbook does that, so `zone-restart` leaves it to health checks.

```sh
stemma bench fleet zone-restart --nodes 6 --node-cores 1 --node-flag=--memory-bytes=4GiB --series 4000000 --live 250000 --queries 350 \
  --sticky --before 2 --calm 12s --hold 15s --days 0 --verify 0.0005
```

| Seen | Cause | Change |
|---|---|---|
| For four seconds, every kind had a p99 of 500 to 870 ms, at an unchanged median | A node passed `/-/serving` as soon as it had registered, and its clients shared its cores with the replay. Its peers knew better. | That probe waits until the node is warm, for at most a minute, unless its partners are cold too. |
| A write failed with a broken pipe | The server closed idle connections as a client began to use one. | The probes fail first, and the node serves until requests stop coming. It then closes its port, and each connection with an answer. |
| In the simulator, writes that a stopping node had begun were made again | It halted at once. | It says that it is cold, and waits until its peers have gone elsewhere. That needs no new message. |

These are all the runs, in order, on eight cores of a machine whose disk others used. Each cell has the p99 in ms of the calm, and of the worst ten seconds.

| Build | Failed | The largest tenant's writes | Others' | Its queries | Others' | The stop, s |
|---|---|---|---|---|---|---|
| 803c04b3 | **1** | 7.6, **754** | 5.0, **497** | 12, **490** | 4.6, **592** | 0.4 |
| With the changes | 0 | 129, 506 | 87, 532 | 15, 30 | 7.6, 25 | 1.0 |
| The same, later | 0 | 296, 1,071 | 277, 780 | 14, 33 | 6.9, 19 | 2.2 |
| 0.8.0 | **1** | 8.5, 16 | 7.6, 9.8 | 12, 13 | 4.6, 9.6 | 0.4 |
| With the changes | 0 | 15, 22 | 14, 18 | 18, 25 | 13, 11 | 1.9 |
| 0.8.0, with half as many series and rows again | 0 | 9.8, 25 | 7.4, 23 | 13, 30 | 5.2, 31 | 0.7 |

In the second and third, writes were slow in the calm too, and queries were not, which points to the shared disk. **Neither run of 0.8.0 had the slow start,** and why is not known: it may be chance, or a cost of the fixes since. The last run's pair was cut short.
So the evidence for the wait is one run. The aim of twice the calm was met in one of three, and none of this has run on dense nodes or on many machines.

[An earlier round](warming-up.md#what-was-not-built) found that clients lose nothing on a cold node. That was one node with cores to spare.
A load balancer without health checks, such as the shipped nginx, still sends requests to a cold node.

## The collector

**It is not what keeps six dense nodes from a worst p99 of 2.5 times the calm's.** These are the medians of each second's p99, in ms, in the run of [the table](zone-0.9.md), which was 29% busy.

| Seconds | The largest tenant's writes: without a collection, with one | Others' queries |
|---|---|---|
| Of the calm: 28, and 2 | 4.9, 5.8 | 3.1, 4.2 |
| Of the cut: 101, and 19 | 6.5, 13 | 3.4, 4.4 |
| Of the return: 96, and 14 | 8.3, 13 | 4.1, 6.8 |

A collection doubles a second's p99 on a node that is busy already. But the first two seconds of the flush had 24 and 32 ms without one, and 35 s of the return had commits that took four times as long.
The calm's one bad second had none either, and its host withheld three times the usual CPU.

Marking took 0.34 CPU-seconds for a heap of 3.1 GB, and up to 0.85 once seats had moved. A dump of a node with 2.5 million series, after a cut, had 760,000 pointers.
Dictionaries had 29% of them, maps 25%, the caches of blocks about 20% and heads 10%. So no structure is worth rebuilding for them.

| Option | Outcome |
|---|---|
| Spans of a dictionary without pointers | Not built. A section has about three spans, and would need as many pointers to its pages. |
| Have background work wait while the collector marks | **Nothing.** On four cores, through six flushes with it and six without, the median second's p99 was 9.1 ms against 8.6 for writes, and 8.8 for queries in both. The machine was shared. Not kept. |
| **Reuse the drafts of label files, and grow their buffers once** | Label files were 35% of what a node allocated while it took a million new series and flushed twice, and are now 16%. `BenchmarkDelta/write` allocates 166 MB, from 265. Its effect on a p99 was not measured. |

In the calm, no site has over a twentieth of the time that is spent on allocating.
A flush keeps its head until its label file is written. With every series new, as in a day's first, that took one task 31 CPU-seconds and most of a minute. Its live heap was then 5.5 GB, so it collected every 10 s and not every 40. That is the next thing to cut.

## What the first fixes of 0.9.0 cost a heal

[Three pairs of runs](round-0.9.md#what-the-fixes-cost-a-heal) had suggested a heal's p99 of up to twice 0.8.0's, and 6% fewer rows for a CPU-second. **No cause was found, and nothing was changed.**

- Three nodes of each build ran side by side on the same two cores, each with 320 small writes and 150 queries a second. In three spans of 10 s, 0.8.0 used 5.76, 5.69 and 5.71 CPU-seconds, and this build 5.55, 5.75 and 5.63.
- That page's command ran once for each build, with two cores for a node, on a shared machine. 0.8.0's two heals had p99s of 15 and 17 ms for writes, and 11 and 24 for queries. This build's had 28 and 15, and 27 and 17.
  Its calm of four seconds had 30,300 rows for a CPU-second against 37,700, which the longer runs above contradict.
- A source's profiles of those heals have no new function of any size, such as one of limits, budgets or reading back. In both builds it is flushing and merging the backlog as the heal begins.

One pair cannot rule out a small cost.
