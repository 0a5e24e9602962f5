# A lost zone, before and after the work on 0.9.0

This page has the tables that say where a zone's loss and return spend their time. Each change has a page of its own.

## Before

### 408 nodes with history

An independent test ran 388168da once: 408 nodes with TLS, eight to each of 51 virtual machines of eight cores, with 89 thin days stored and 3 million rows and 3,000 queries a second.
The hosts withheld 15 to 20% of the CPU, and 45 to 68% from seven machines. A zone was cut off for 120 s, and then fetched 2,786 MB.

| From the return, until a node had 90% of its bytes | Half of the nodes | 90% | The last | The limit |
|---|---|---|---|---|
| Seconds | 3.5 | 7.3 | 26.4 | 1.2 |

The limit is those bytes at the 141 MB/s that a plain copy reached on each such machine in an earlier run. Status did not say `three_copies` in the 7.5 minutes that followed, mostly because [stand-ins stayed in two zones](bugs/stand-ins-stay-in-two-zones.md).
Five of the last fourteen nodes were on the machine that lost most CPU.

| Share of a machine's time | Computing and sending | On disk | Withheld | Idle |
|---|---|---|---|---|
| Sources in the calm | 41% | 3% | 15% | 42% |
| Sources in the return's first 12 s | 58% | 3% | 19% | 20% |
| Receivers then | 35% | 5% | 16% | 44% |

| Median and p99, ms | Calm | The cut's first 25 s | The return's first 25 s |
|---|---|---|---|
| The largest tenant's writes | 119; 248 | 316; 715 | 275; 714 |
| Its queries | 30; 136 | 97; 626, and 7.3% failed | 100; 545, and 1.9% failed |
| Others' writes | 14; 86 | 43; 312 | 35; 264 |
| Their queries | 17; 120 | 36; 302 | 38; 325 |

### 102 dense nodes

[The fourth run of a quarter of the target](the-target.md#the-fourth-run) has the table. In a cut's worst ten seconds, 14% of the largest tenant's writes and 27% of its queries failed, while a mean survivor used under half of its cores.
All but 8 MB of 12.4 GB were back 12 s after the zone, and `three_copies` held without a lapse from 36 s.

### Six dense nodes, with a flush in the cut

This is one run of 6644452c, the first landing of 0.9.0, alone on 32 cores. Four nodes were being profiled, and a build shared the machine for ten seconds, 75 s after the return. No request was refused or failed, and no answer was wrong.

```sh
stemma bench fleet zone-cut --nodes 6 --node-cores 4 --node-flag=--memory-bytes=16GiB --series 15000000 --live 1600000 --queries 2400 \
  --sticky --before 2 --calm 30s --days 3 --verify 0.0005 --timeline seconds.csv
```

**The calm was only 29% busy,** where the manual advises 40. Both receivers had their 1,422 MB, and status said three copies, after 1.7 s. At the rate of [a plain copy of the log](healing-0.8.md), that takes about 0.8 s. So there is no tail here.

| Seconds from the cut | Survivors' cores: user, kernel, waiting for the disk, idle | Mean commit, ms | The largest tenant's writes: median, p99, worst second's p99, ms | Its queries | Its slowest query, ms |
|---|---|---|---|---|---|
| Calm | 19, 6, 2, 71% | 0.5 | 2.2, 4.9, 29 | 1.8, 8.1, 16 | 29 |
| 0 to 15 | 25, 8, 2, 63% | 0.5 | 2.6, 6.5, 48 | 1.6, 5.6, 23 | 70 |
| 15 to 35, as stand-ins come | 29, 14, 3, 53% | 0.5 | 2.5, 7.5, 44 | 1.6, 5.9, 16 | **1,896** |
| 35 to 60 | 30, 11, 3, 54% | 0.4 | 2.3, 5.6, 79 | 1.7, 5.9, 85 | 367 |
| 60 to 120, as one survivor flushes | 37, 11, 3, 47% | 0.5 | 2.7, 6.4, 32 | 2.1, 8.4, 56 | 458 |
| The return's first 3 s | 40, 14, 5, 38% | 0.9 | 3.8, 17, 18 | 2.8, 16, 26 | 88 |
| Its next 12 s | 33, 10, 6, 49% | 0.6 | 2.7, 6.3, 10 | 2.1, 10, 11 | **2,591** |
| Its next 35 s, as seats return | 30, 13, **16**, 38% | **1.7** | 5.2, 13, 29 | 2.3, 13, 53 | 355 |

The medians and p99s are medians over the seconds. The worst ten seconds had 4.1 times the calm's p99 for those writes, 2.7 for those queries, and 3.7 and 3.6 for the other tenants'.

- The survivors were half idle throughout, so the slow requests were waiting. The worst seconds' p99s are five to ten times the usual in every phase, the calm included, which points to short stalls such as collections.
- The survivors' CPU rose to 1.96 times the calm's, where the lost zone's share explains 1.5. The one that flushed used 3.5 of its four cores, about half of that for encoding.
- While the seats returned, commits took four times as long. All six nodes share one disk here.
- On nodes of one core at 38 to 46% busy, an independent test had such a flush refuse up to 219 queries, in four runs of four.

### What that says to do

At full size the machines are mostly idle, and the time goes to the tail and to waiting. So the work is on coordination first: the return's timers and its slowest nodes, the start and the end of a rebuild, and whatever refuses a request while cores are free.

## Questions for many machines

One machine carries neither 3 million rows a second on 400 nodes, nor a tenant with dozens of dense shards. The first landing also changed placement, witnesses and deletion, whose costs grow with the fleet. So these stay open:

1. Now that stand-ins keep to three zones, what holds `three_copies` back among 408 nodes with history, and what refuses the largest tenant's queries?
2. Do the changes that follow meet the targets on that fleet?
3. On 102 dense nodes, do a zone's cut and its restart still fail the largest tenant's requests?

The two layouts above are the smallest that have shown these faults. The first question gets a short run before the changes, and the others one run each after them.

## 408 nodes on the first landing

This is one run of 6644452c on the layout and load above, with a machine for each control process. It took 84 core-hours. **Its hosts were far better,** and withheld 2 to 4% of the CPU, and over 10% from only three machines.
So no gain over the first table can be put down to the build, but for `three_copies` coming at all. No answer was wrong, and 12.6 million rows were read back.
One write of 819,000 failed, on a connection that the node closed as the sender used it. Requests that were caught on the lost zone are left out.

| From the return, of 2,594 MB | Half of the nodes | 90% | The last | `three_copies` | The limit |
|---|---|---|---|---|---|
| Seconds | 2.2 | 2.2 | 3.2 | **29** | 1.1 |

The nodes were read once a second. So the bytes had no tail, and the other 26 s were waiting:

| Seconds from the return | What held three copies back |
|---|---|
| 3 to 12 | Watchers in the returned zone still had failed probes from the cut, so control called five healthy survivors unreachable for six seconds. |
| 12 to 27 | Each status took over two seconds, and caught five to eight seats on their way back. |

| Phase | Survivors: computing and sending, on disk, withheld, idle | The largest tenant's writes: median, p99, worst second's p99, ms | Its queries | Others' writes | Their queries |
|---|---|---|---|---|---|
| Calm | 25, 1, 2, 72% | 91, 111, 239 | 10, 26, 191 | 7, 16, 94 | 8, 21, 87 |
| The cut's first 5 s | 33, 1, 3, 62% | 114, 190, **2,176** | 17, 131, **2,064** | 10, 74, **2,038** | 9, 90, **2,025** |
| Its next 20 s | 44, 1, 4, 51% | 123, 285, 979 | 16, 173, 525 | 12, 112, 396 | 10, 146, 354 |
| The return's first 12 s | 46, 1, 2, 50% | 94, 133, 666 | 13, 35, 803 | 9, 21, 344 | 8, 22, 611 |
| Its next 13 s | **55, 9,** 3, 33% | 109, 260, 524 | 20, 110, 350 | 12, 58, 95 | 11, 52, 138 |

Survivors were busiest after the heal, when 15% of their CPU went to [reading back](reading-back.md) their whole logs before stand-ins let go. A minute after the return, control changed 2,400 shelves in one step, and every kind of request had a second with a p99 of 0.7 to 1.7 s.
The run also showed that [a control process stays out after a cut](bugs/control-stays-out-after-a-cut.md).

## After

### What each change gained

| Page | Its main changes | Shown by |
|---|---|---|
| [A return without timers](a-return-without-timers.md) | Slow nodes follow their shards, control ignores a returning zone's stale probes, and status waits only for the writes that it first found short. | On 408 nodes, three copies came after 4 s and not 29. |
| [Reads in a cut](reads-in-a-cut.md) | Stand-ins are read last, background work is not overload, and a slow survivor is waited for. | Six nodes of one core at 48% busy refused no query in a cut, where they had refused 40 at 32%. |
| [Weak routers](weak-routers.md) | One read's wait for a replay no longer holds a node's writes back, and a weak node sends its clients away. | In the simulator, refusals fell from 58% to none. Runs of real nodes were mixed. |
| [The end of a rebuild](end-of-a-rebuild.md) | Status forgets an old shortage once shelves change, and sources weigh shelves only when halving would help. | At a third of the size, 9.8 to 13.0 disks' speeds in place of 8.7 to 9.0. |
| [The edges of a fault](edges-of-a-fault.md) | A lost peer is left after a ping, and a stop first sends clients and peers away. | In the simulator, the wait for a lost relay fell from up to 1.8 s to 0.4. |

Two of the readings that began this work were wrong. New series did not refuse the largest tenant's writes, since they cost a survivor only a quarter of a core. And **the p99 of 2 s at a cut's start was the load's own limit on a dial** to a lost node.
The load now counts those requests apart, with the others that were caught on such a node. So the first seconds below are better by a change of measure.

### 408 nodes

This is one run of dd8e1865, which took 113 core-hours. The hosts withheld about 5% of the CPU, and up to 36% from one machine. Zone c was cut off twice, two minutes apart.
From 40 s before the second cut, the nodes of seven machines were stopped and continued about 19 times a second, and so lost 57% of their time. Two of those were in zone c.
A status was asked for every second, and every node's metrics too, so the receivers' times are rounded up to a second. [The manual](../docs/performance.md#on-separate-machines) has the clients' times.

| Seconds from the return | Fetched | Half of the nodes | 90% | The last | The last ÷ 90% | `three_copies` | The limit |
|---|---|---|---|---|---|---|---|
| Without limping | 2,705 MB | 2.0 | 2.0 | 3.0 | 1.5 | 4.1, with **three lapses** from 61 to 91 | 1.1 |
| With | 2,785 MB | 2.0 | 3.0 | 7.0 | **2.3** | 7.0, with no lapse in the 100 s after | 1.2 |

| In the return's first 12 s | Computing and sending | On disk | Withheld | Idle |
|---|---|---|---|---|
| Sources, without limping and with | 40; 42% | 1; 1% | 5; 4% | 54; 54% |
| Receivers | 21; 24% | 1; 1% | 6; 3% | 72; 72% |

The last receiver with limping was not on a limping machine, and fetched a usual amount, so it probably waited for a source. That is not traced. About a second of every receiver's time is a dial from the cut that waits to be repeated.
The lapses came as control changed thousands of shelves in one step, and statuses took 7 to 9 s. By reading, every member then counts its 89 days again, and a holder that takes 3 s counts as no copy.

### 102 dense nodes

This is one run of 71776a45, which took 121 core-hours, with [the earlier runs' load](the-target.md#the-method). No machine was left out, and none was made to limp.
**Its hosts withheld 0.2 of a core, as in the third run, and the fourth's two to four times that.** So compare it with the third, whose cut failed 5% of the largest tenant's writes and 37% of its queries, and whose restart failed 0.3% and 0.08%.

| Phase | The largest tenant's failures in the worst ten seconds: writes, queries | Others' | Zones a and b: computing and sending, on disk, withheld, idle |
|---|---|---|---|
| The start, until 40 s before the cut | **2.6%, 87%** | None | |
| Those 40 s | None, **1.5%** | None | 37, 2, 4, 56% |
| The cut | None | None | 49, 2, 4, 45% at its busiest |
| The return | None | None | 60, 3, 5, 32% |
| Zone b restarts, after `ok-to-stop` had taken 80 s | None, and none was caught on a node | None | 58, 2, 5, 35% |

| Seconds from the return, of 11.2 GB | Half of the nodes | 90% | The last | `three_copies` | The limit |
|---|---|---|---|---|---|
| Until 90% of what a node fetched in 30 s | 3.3 | 12.3 | 26.3 | **32** | 2.3 |

The late nodes' figures include what they fetched for returning seats. Only 16 MB were short after 9 s, and the wants that were left lay on a few survivors for 20 s more. That tail is not traced, and is no better than in earlier runs.
Later, `three_copies` lapsed three more times for under 20 kB, once for 26 s.

### Six dense nodes

71776a45 and 388168da ran in turn on an idle machine, at 2.2 million rows and 3,300 queries a second. [The manual](../docs/performance.md#on-one-machine) has the clients' times. The first run of 388168da waited 191 s for the host's CPUs, and the others about 4.

| | 388168da | 71776a45 |
|---|---|---|
| Refused | 162; 0; 4,052 | 0; 0; 0 |
| The worst kind's worst p99 ÷ calm | 61; 44; 338 | **25; 83; 34** |
| The same for writes | 36; 9.4; 20 | **6.3; 13; 7.3** |
| The slowest query, s | 4.0; 2.6; 5.0 | 0.3; 0.9; 0.7 |
| Seconds until the first receiver had its bytes, and the second | 2.3, 16.3; 1.5, 2.3; 1.5, 3.8 | 0.7, 2.0; 1.2, 1.2; 1.2, **9.4** |
| Fetched, GB. The limit is about 0.6 s for each | 1.9; 1.9; 2.7 | 1.8; 1.6; 1.9 |
| Receivers: computing, on disk, waiting, % | 70, 24, 25; 67, 30, 33; 74, 46, 23 | 77, 41, 23; 89, 61, 11; 81, 33, 13 |
| Sources likewise | 97, 33, 1; 99, 32, 1; 98, 29, 0 | 98, 47, 2; 100, 28, 0; 98, 31, 1 |
| Survivors' worst CPU ÷ calm, in the cut | 1.90; 1.77; 2.15 | 1.66; 1.68; 1.64 |
| Thousands of rows for a CPU-second in the calm | 237; 232; 213 | 229; 233; 225 |

The new build's worst queries now come in the return, in all three runs. Neither that nor the receiver of 9.4 s is traced.

## What stands in the way

- **Six dense nodes' p99s** rise 5 to 83 times, where the target is 2.5. Their survivors' CPU rises only 1.7 to 1.9 times, to about three quarters of their cores.
- **A rebuild among 60** [reads its disks two to four times over](end-of-a-rebuild.md#at-full-size-with-every-change).
- **The largest tenant's start** still fails most of its queries for minutes, with "it cannot keep up with its writes" from single replicas, and with timeouts. When every replica lacks an index, a query has nowhere else to go.
- **The dense return's last megabytes** take 20 s, and the tail with limping machines is 2.3 times the 90%.
- **Control evens out past days in one step,** a minute after a return.
- **A node whose heads pass half of their bound** flushes as blocking work, which sheds its heavy tenant once it is about 55% busy.
