# Background work gives way

## The problem

During a heal, clients' p99s were [four to ten times the calm's](pooled-heals.md), and [slowing the heal did not help](clients-tail.md). Traces put most of the wait in Go's scheduler.
Go has no priorities, lets a task run for 10 ms, and looks at the network only when a processor has nothing to run. A request crosses the network several times, and can wait 10 ms at each crossing.

**The roofline.** Requests use about a third of a node's processors in the pooled benchmarks. With perfect priorities their p99 would be the calm's, and the heal would get the other two thirds.
With slices of 0.4 ms and about six crossings, the worst case adds 2.4 ms to a calm p99 of 4 ms.

## Five ways, on one small server

`internal/lab/lanes` at 7aeacb43 has the rivals, and 63f53388 removed it. It is a server on four cores that answers 3,000 small requests a second, while four tasks compute, leave garbage, and
hold a lock that requests need for a hundredth of their time. The neighbour is another process of ordinary priority that wants the same four cores.
These are three rounds on a shared virtual machine. Only the chosen way was built into the node, so this is a comparison of mechanisms and not of heals.

| Way | p99, ms | Work, thousands of steps a second | p99 beside a neighbour | Work beside it |
|---|---|---|---|---|
| No background work | 0.48, 0.56, 0.49 | | 5.9, 6.1, 5.7 | |
| Plain goroutines | 21, 20, 21 | 139, 136, 134 | | |
| Twice as many Go processors as cores | 7.1, 8.0, 7.7 | 145, 145, 136 | | |
| The same, with kernel slices of 0.1 ms | 4.1, 4.7, 4.4 | 148, 146, 142 | | |
| `SCHED_IDLE` threads, with Go processors of their own | 0.89, 2.3, 3.1 | 140, 135, 134 | **78, 59, 80** | **5, 6, 6** |
| A second process under `SCHED_IDLE` | 0.57, 2.4, 1.8 | 138, 132, 141 | 7.1, 6.5, 6.2 | **6, 11, 10** |
| **Giving way** | 0.69, 1.1, 0.73 | 144, 137, 139 | 12, 10, 12 | 57, 57, 61 |

- **Idle threads** do well until another process wants the cores. One that is then descheduled holds up whoever needs its lock, and every stop of the collector. Without privileges it cannot take its priority back.
- **A second process** has no such inversion, but it starves in the same way. It could also only move bytes, while most of the long steps in the traces were flushes, replay, surveys and status, which need the node's heap.
- **Giving way** was chosen. Its weakness is that it is cooperative: a loop that never calls it is as bad as before.

## How a task gives way

`runtime.Gosched` is not enough, because it leaves the processor a task, and so the network is not polled. The task instead sets an `eventfd` and waits for it. Go finds that event only by polling the network, and finds the waiting requests with it.
The runtime's count of runnable goroutines then says whether to go on or to wait again. These are single runs of the same server, where plain goroutines did 150 to 160 thousand steps.

| Attempt | p99, ms | Work | Lesson |
|---|---|---|---|
| All tasks queue for one `timerfd` | 2.0 | 63 | The queue left processors idle. |
| An `eventfd` each, and the queue only if others are runnable | 0.44 to 0.53 | 84 to 111 | The tasks took each other for requests. |
| Ignore as many runnable tasks as may be giving way too | 0.49 | 166 | Kept. |
| Only `Gosched` while a processor is idle | 2.7 | 162 | The kernel probably queues a woken thread behind the busy one. |
| The same, counting tasks in system calls as busy, and with `sched_yield` | 0.53 | 151 | Kept. It spares a lone task the move to another core. |

It is not free. A lone task loses about a tenth of its speed, and sixteen tasks on four cores about a quarter.

## In the node

These are single runs with one core for each node, a fifth of the pooled load, tmpfs, and tracing on. They rest on a few hundred requests, and other changes landed between the rows, so they are only leads.
Each figure is the write p99 in ms during the heal, where the calm had 3 to 6.

| After | Kill | `parts` | `cells` |
|---|---|---|---|
| Nothing | 173 | | |
| Paced steps and each encoded series give way, and a cold node ranks last | 39 | 63 | 119 |
| Repair's and status's tasks and calls give way, and collections are put off | | 10 | 113 |
| Cheaper surveys, and supply by `sendfile` | | | 17 |
| Replay in waves and background indexing of labels, at a5546fb7 | 120, 127 | | |

A node that had just started made three to eight collections during its heal, and none once they were put off.

**The last row is a step back.** All of that wait is on the node that has returned, for its own clients. Its label index is `blocking` work, as is replay that anyone waits for. That class has little patience, and their steps last up to 19 ms.
That heal also took 1.1 and 1.3 s, against 1.0 s with giving way switched off and 0.7 s before any of this work. Each is a run's first heal.

## The first build was slower than the release

After a kill, clients usually waited less than in 0.6.0, but the heal took 2.4 times as long by the medians. A longer heal also dilutes its own p99. The next two sections have the causes.

```sh
stemma bench heal --fault kill --backlog 150 --before 10 --span 10 --window 3s --requests 400 --pooled --node-cores 4 --skip-proof --check-rows 200000 --binary BUILD
```

The builds took turns on a quiet 32-core virtual machine with one disk. Each run is one heal, with only 487 to 3,516 requests of a kind. No request failed. Latencies are the p99 in ms, the calm's, and their ratio.

| Build | Heal, s | Writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|
| 0.6.0 | 0.67 | 19, 4.9, 3.9 | 20, 6.2, 3.1 | 23,278 |
| | 0.55 | 19, 4.3, 4.5 | 888, 4.9, 182 | 23,533 |
| | 0.49 | 20, 4.1, 4.8 | 27, 4.4, 6.1 | 23,647 |
| 03bab921 | 1.33 | 30, 5.2, 5.7 | 36, 5.3, 6.8 | 22,364 |
| | 1.76 | 7.4, 4.8, 1.5 | 7.9, 5.1, 1.6 | 23,267 |
| | 0.91 | 7.3, 4.4, 1.6 | 12, 5.2, 2.4 | 23,364 |

The other cases have only single runs on a machine whose CPUs waited for their host for 6 to 35% of the time, with two clusters at once. They settle nothing. The runs with cores 80% busy did not end in the time allowed.

| Case | Build | Heal, s | Write p99, calm | Query p99, calm |
|---|---|---|---|---|
| `parts` at 0.34, tmpfs | Two early builds | 0.98; 0.98 | 4.6, 5.2; 4.7, 3.1 | 5.8, 6.4; 5.0, 4.4 |
| The same on one disk | Those two | 1.4; 1.7 | 15, 8.5; 9.0, 5.0 | 11, 5.8; 5.0, 4.1 |
| | a5546fb7 | 1.4 | 26, 10 | 17, 7.1 |
| `cells` at 0.3, tmpfs | 0.6.0; a5546fb7 | 4.2; 1.6 | 1,456, 233; 157, 13 | 407, 291; 153, 13 |
| Pause, tmpfs | 0.6.0; a5546fb7 | 0.98; 2.7 | 56, 28; 21, 7.4 | 50, 38; 19, 9.4 |
| Wipe | a5546fb7 | 4.2 | 39, 10 | 51, 8.5 |
| Kill | 0.6.0; a5546fb7 | 13; 5.0 | 1,391, 85; 40, 25 | 716, 76; 63, 21 |
| | The two early builds | 7.5; 3.1 | 41, 12; 13, 11 | 31, 11; 13, 10 |
| Kill, tmpfs | Those two | 5.2; 2.2 | 22, 6.0; 9.9, 6.9 | 28, 7.6; 14, 9.7 |

## A cold node did not give way

A node gave way only if it had lately committed or read rows. One that has just started does neither: it passes its clients' requests on, and its peers have yet to resume their links.
So for its first 200 ms its replay ran unchecked, and the index of its heads never gave way while it had a backlog. That held up its own clients, and also the survey that begins its heal.

A node is now cold from before it registers, and routine work on a cold node always gives way. With one core for each node, that alone took the write p99 from 130 to 18 ms, and the heal from 1.11 to 0.88 s.
The rest of the heal's time was [one source's flush](flush-in-pieces.md).

Keeping the node unready until it has caught up would also have taken that tail out of the benchmark. It was rejected, because replay would still have held up the heal, and clients that use no probe would have gained nothing.

## A core that stayed idle

Sources that were flushing used only 2.9 of their four cores. A task keeps its Go processor through a short system call, and the log is in `fsync` most of the time.

A small server showed the same. It has four cores, 4,000 requests a second of three hops each, a task that sleeps in the kernel as a log would, and four background tasks.
These are three runs of 2 s each, on a shared machine. With no background work its p99 was about 1.5 ms.

| Variant | p99, ms | Work, thousands of steps a second | Cores used |
|---|---|---|---|
| As it was | 5.7, 4.1, 5.3 | 180, 180, 190 | 3.1 |
| `sched_yield` also when no processor is idle | 4.8, 3.0, 2.8 | 170, 170, 190 | 3.2 |
| The log gives up its processor at once, by `entersyscallblock` | 8.5, 8.9, 9.1 | 260, 260, 210 | 3.5 |
| Both of those | 2.9, 2.9, 3.2 | 230, 230, 210 | 3.4 |
| **That `sched_yield`, and five processors** | 2.6, 5.3, 2.8 | 220, 150, 210 | 3.5 |
| The same with eight | 2.8, 3.5, 3.0 | 230, 230, 200 | 3.7 |
| At twice the load: as it was | 17, 12, 14 | 60, 70, 80 | 3.3 |
| At twice the load: as chosen | 5.9, 6.1, 4.9 | 80, 80, 90 | 3.5 |

The third and fourth rows show why `sched_yield` matters: a thread whose `fsync` has ended waits in the kernel, where Go does not see it. One spare processor was chosen because it needs none of the runtime's internals.
A node under a CPU quota does without it, since exceeding the quota would stall all of its threads.

These gained nothing: slices of 0.2 ms, which cost a quarter of the work; not counting tasks in system calls as busy; and counting exactly the tasks that are giving way, which only traded work for latency.

## Beside a bad customer

A heavy tenant's parsing and scans now give way too, its writes are cut by their estimated cost, and a burst makes a tenant heavy after 25 ms. On one core a node, these together took the others' write p99
from 142 to 37 ms beside `series`, and from 80 to 19 ms beside `burst`. They were not measured apart.

The table has one run of `stemma bench fair CUSTOMER --calm 3s --duration 7s` for each build, with four cores a node. Two clusters ran at once on a 32-core virtual machine, the readers' on tmpfs.
Its CPUs waited for their host for 4 to 5% of the time. Each cell is the p99 in ms, the calm's, and their ratio.

| Customer | 0.6.0: writes | Queries | a5546fb7: writes | Queries | The customer's speed ÷ 0.6.0's |
|---|---|---|---|---|---|
| `series` | 234, 2.4, 96 | 218, 3.5, 63 | 16, 2.5, 6.3 | 28, 3.2, 8.7 | 0.81 |
| `answers` | 68, 2.3, 30 | 71, 3.3, 22 | 18, 3.0, 6.1 | 19, 4.3, 4.4 | |
| `exports` | 60, 3.4, 18 | 53, 4.7, 11 | 26, 3.2, 8.4 | 29, 4.1, 7.0 | |
| `burst` | 37, 5.0, 7.3 | 26, 4.7, 5.5 | 19, 4.7, 4.1 | 16, 3.8, 4.1 | 0.83 |
| `dashboards` | 20, 2.5, 8.0 | 24, 3.5, 6.8 | 20, 3.4, 6.0 | 22, 4.4, 5.1 | 1.01 |
| `backfill` | 75, 3.9, 19 | 44, 3.3, 13 | 54, 5.4, 10.1 | 33, 3.4, 9.6 | 0.90 |

`quantiles` ran only on an earlier build, with ratios of 3.8 and 1.7: 6.5 and 6.4 ms, from 1.7 and 3.7.

Traces then showed two kinds of work that still kept the processors.

- **Large answers.** Merging, sorting and compressing them holds no turn, and ran for up to 20 ms at a time. It now gives way. On one core a node, the others' write p99 beside `answers` fell from 98 to 29 ms.
- **Indexing a flood.** Half of a node's CPU beside `backfill` went into indexing rows and labels, with a task of each kind for every processor. Beside other tenants each now starts with a quarter of the processors.

These are single runs beside `backfill`, with four cores a node on a quiet machine. The calm p99s were 2.4 to 2.9 ms for writes and 3.2 to 4.8 for queries, and the customer got 1.9 to 2.1 million rows a second in each.

| Build | Write p99, ms | Query p99, ms |
|---|---|---|
| The label index gives way unless a query waits for it | 16 | 14 |
| And a spare processor | 14 | 13 |
| And indexing is as patient as a flush. Not kept | 22 | 15 |
| And it has one task of each kind, and a heavy tenant waits off its estimate even after its write is saved. Only the first was kept | 9.3 | 6.8 |

Prometheus's engine still aggregates without giving way. It holds a turn meanwhile, so that matters most on a node of one core, where `quantiles` took the others' p99 to 50 ms.

## With busy cores

`bench heal --busy 0.8` first set its load before the backlog, while every query read only heads. A query that reads parts costs several times more, so that load probably overloaded the nodes with no heal at all.
The heal then took 10 s, with p99s of 172 and 401 ms from 46 and 37. The load is now set, and the calm watched, just before the node returns.
With that and the spare processor, which were not measured apart, two heals took 2.0 s each.

## One budget

| Pacer | Now |
|---|---|
| The steering of processors by late timers | Removed. Giving way does its job. |
| `pace.Copies`, which rested between a backup's copies | Removed for the same reason. The p99 beside a backup was not measured again. |
| The disk's limits | They now feel queries' reads too. Before, a merge could fill a disk that only queries were using. |
| The operator's throttle on moves | Left in `fetch`. It must act before a batch starts, or a throttled move would hold a source's place and outlast its calls' time limits. |
| Each source's window | Left. It sizes calls to a link, which the node's budget cannot see. |

On a modelled disk of 400 kB/s, of which commits take 20, 35 and 60%, their p99 beside a heal was 404, 491 and 632 ms. Smaller pieces and a lower floor alone changed none of that, because the damage is done while the disk is being learnt.
Starting from 4 KiB gave 58, 302 and 275 ms, and a second cut when the queue does not drain took the middle one to 149. That start made a noisy disk look slow, until a piece that is overtaken counted as proof that the delay is no queue.

## What is left to try

1. Let a lone tenant's long queries give way to its short ones. A query that counts a job's series takes several times longer once its rows are in parts.
2. Have a heavy tenant's work wait while the collector marks. Beside `backfill` that is up to a tenth of the time.
3. Let replicas give way with a heavy tenant's writes. Today only the router holds those back.
4. Grow the disk's reserve outside the commit. On tmpfs that stalled the log for up to 18 ms.
5. Cap pieces at 256 KiB on a shared disk. One noisy pair of runs of `parts` had a write p99 of 9 ms against 15, with calms of 5 and 8, and a heal that was a quarter slower. It was not kept.

## Using the budget in code

| To | Use |
|---|---|
| Make some work background work | `ctx = budget.For(ctx, class)`. Parts that are read or written under that context are paced. |
| Read another file | `pace.ReaderAt(ctx, file)` |
| Compute with much memory | `pace.Compute(ctx, step)`, which bounds the steps that run at once |
| Give way inside a long loop | `pace.Yield(ctx)`, every tenth of a millisecond. It may block, so never call it under a mutex. |
| Make a whole component give way | Build it on `budget.Runtime(class)`. Its tasks then give way as they begin and wake, and where they call `sched.Yield(rt)`. |

For a request, `Budget.Shares` has the tenants' accounts. Compute inside a `Turn`, end it before any wait, and call `Yield` in long loops. Code that cannot hold a turn uses `Yielder`,
and `Places` is a semaphore that tenants share by the same accounts.
