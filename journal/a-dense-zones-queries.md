# A dense zone's queries

## Problem

On six dense nodes at 35 to 43% busy, the largest tenant's queries had a p99 of 124 to 2,587 ms with no fault, where the others' had 7. Up to 2,921 of them were refused in a zone's cut,
the busiest survivor used half as much again as the mean, and one run stalled every kind of request for over a second. [None of that was traced](healing-0.8.md#a-lost-zone-of-dense-nodes).

## What a timeline showed

Build fa3fde6c ran once at full size, with a cut of 50 s. Each node's CPU and counters were read every second, beside its collector's trace.

```sh
stemma bench fleet zone-cut --nodes 6 --node-cores 4 --node-flag=--memory-bytes=16GiB --series 15000000 --live 1400000 --queries 2100 \
  --sticky --before 2 --calm 30s --hold 50s --days 3 --verify 0.0002 --timeline seconds.csv
```

It was 40% busy, and refused 7,548 of the largest tenant's queries. The p99s, calm and worst, were 176 and 9,164 ms for those, 6.7 and 250 for the others' queries, 13 and 1,322 for its writes, and 8.1 and 275 for theirs.

| Suspect | Evidence | Verdict |
|---|---|---|
| The collector | It marked for 363 ms on average. The calm's median p99 was 138 ms in seconds without a collection, and 144 in those with one. | No |
| The shared disk | No commit in the worst seconds took over 64 ms, and the means were 3 ms at most. | No |
| Skewed seats | The nodes used **2.2, 2.5, 1.0, 0.9, 0.9 and 2.2** cores in the calm. | Yes |
| A tenant's places | Its queries queued for seconds on the two busy survivors, which used 3.2 to 3.4 cores. | A symptom |

Six nodes of one core, with half the series, showed the same, and could be profiled. Three used 0.55 to 0.58 of their core and three 0.23 to 0.25.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| **The benchmark cut a fleet that control had not balanced.** Control waits until the rates have settled, which takes about two minutes after the first fill. | Not one seat had moved. The largest tenant's three nodes had 29 million rows each, and the others 14. | The benchmark waits for that. The product is unchanged, so **a large new tenant still leaves a fleet uneven for those minutes**, unless it swamps its nodes. |
| **A query of one job expanded the labels of every block of its metric.** [Prints](label-deltas.md) spare that, but counted only if one label file was behind all of a part's flushes. That is not so after a split, or for any series that came later. | A fifth of the busy nodes' CPU was in expanding labels, which also overflowed the block cache. Small tenants have few blocks, and never felt it. | The part's other files are asked whether they have another series at the keys found. |
| **A line that was never empty counted as a backlog,** however short its waits. A collection's idle workers fill the cores, and so the node counts as overloaded for a moment. | At 60% busy, each of three bursts of refusals came in or just after a collection, with a p99 under 400 ms. | Queries are shed once the next in line has waited half a second. |
| **The load stopped itself, probably.** Its record of requests grew as one slice, and it collected three to five times a second. | In three seconds of the run above, all four kinds had a p99 of 170 to 350 ms while the load's own CPU leapt. No trace confirms the cause. | The record has pages, and every benchmark lets the load's heap grow fivefold. |

The seconds in which the stand-ins began were the worst for writes. The survivors were then full, with 2.1 of their 3.8 cores in the kernel. A fresh virtual machine pays for the first use of each page, which may explain that.

### What each change gave

These are single runs on six nodes of one core each, on a shared machine. Times are p99s in ms.

| | Series; rows and queries a second | Busy: least and most | Largest tenant's queries: calm, worst | Others' | Refused |
|---|---|---|---|---|---|
| Before | 7.5 M; 400,000 and 500 | 0.2, 0.6 | 172, 6,900 | 24, 144 | 677 |
| Prints | The same | 0.3, 0.5 | 45, 746 | 25, 250 | 44 |
| And balanced seats | 6 M; 300,000 and 450 | 0.3, 0.4 | 27, 500 | 14, 316 | 7 |

The last has less load. With prints, scans fell from 32% of the nodes' CPU to 19%, of which the new look-ups are 1.3.
The rule for shedding has only its unit test. Three nodes of two cores refused 89 queries before it and none after, at the same load, but the second run was 46% busy and the first 60%.

## At full size

Build e7736429 ran the first command with `--live 1500000 --queries 2250 --calm 16s --hold 38s --verify 0.0001`, on an idle machine whose memory had been touched beforehand.
To save time, a patch had the benchmark cut **one cluster three times,** at `--busy` 0.4, 0.55 and 0.7. So each is a single run with a short cut. No answer was wrong.
The first settled below the load that it asked for. Each series came every 8, 5 and 4 s, which hides work that is done for each series.
The p99s are in ms: the calm's, and then those of the worst ten seconds of the cut and the return.

| | Target | 34% busy | 56% | 72% |
|---|---|---|---|---|
| Rows a second | | 1.93 M | 3.26 M | 3.72 M |
| Each node's cores in the calm | | 1.1 to 1.8 | 1.9 to 2.5 | 2.4 to 3.5 |
| The survivors' cores in the cut | | 1.8 to 2.3 | 2.7 to 3.1 | 3.3 to 3.6 |
| Their worst CPU ÷ calm: cut, return | 1.65 | **1.67**, 1.54 | 1.46, 1.40 | 1.30, 1.32 |
| The largest tenant's queries | | 8.5; 24, 12 | 8.0; 1,181, 497 | 103; 7,080, 9,904 |
| Others' queries | | 4.4; 10, 6 | 5.0; 68, 57 | 9.7; 839, 571 |
| Its writes | | 10; 73, 14 | 13; 231, 317 | 23; 4,328, 3,945 |
| Their writes | | 5.5; 14, 8 | 5.9; 57, 51 | 13; 2,809, 1,762 |
| Worst p99 ÷ calm, in that order | 2.5, at 40% | **2.8**, 2.3, **7.3**, 2.5 | 147, 14, 25, 10 | 96, 86, 190, 214 |
| Queries refused: the largest tenant's, others' | None at 55%; 0.1% of others' at 70% | None | **736**, none | 43,847, 203 |
| Writes refused | None | None | None | **1,323, 3** |
| The slowest refusal of its queries, s | 1 | | 0.1 | **10.3** |
| Seconds to three copies | 15, at 50% | 12.7 | 3.3 | 16.1 |
| The slowest status, s | | 1.5 | 0.8 | 3.0 |

At 34% the cluster took 1.4 times the load that had made it 40% busy before. No run is at 40%, and **the targets at 55 and 70% are missed.** Of the eleven worst seconds at the first two loads, ten had a collection on some node, where chance would give about half.
So the collector, which was not the first cause, is the next suspect: its idle workers fill the cores for a third of a second. At 72%, commits also took 200 to 330 ms on average in two of the three worst seconds, on the one disk that all nodes shared.

### A flood of writes

**This is not fixed, or traced.** The guess was that the load shared the nodes' cores, and that is at most a small part. These are `stemma bench fair burst --calm 3s --duration 7s --node-cpus 0-3/4-7/8-11`, with the same build.

| The load's cores | Others' write p99, ms | ÷ calm | Their query p99 ÷ calm |
|---|---|---|---|
| 12 to 31 | 20, 24, 36 | 7.8, 9.1, 15 | 7.0, 10, 6.6 |
| 0 to 15 | 30, 44 | 9.9, 15 | 10, 13 |

The calm's p99 was 2.4 to 3.0 ms, where [earlier runs](healing-0.8.md#queries-that-queued-and-a-flood-of-writes) had 4, so the ratios are worse for much the same times. The medians stayed near 2 ms, and the slowest request took 55 to 97.
One stall of that length sets the p99 of 7 s, so the flood's onset, when all its series are new, is the suspect.

## A starved survivor refused polls

On 102 dense machines, of which about ten got only a third of their CPU, 65% of the largest tenant's queries failed in a zone's cut. The survivors that were [swamped with writes](bugs/large-new-tenant.md) had refused up to 5,476 calls each.
Reads used up a tenant's ration, and its polls drew on the same one. With a zone away a query needs both other members to answer, so one swamped node failed it, although the other could have read.

Polls now have a ration of their own. A router reads other members first once one has refused a read, or has been overtaken by a hedge. The second had applied only to closed days, so each query of open days waited its 2 s again.
**Only tests show these two.**

At first that doubled the polls of a flood that every member refuses, and `TestSwampedMembersShedOnlyAFloodOfQueriesAndAreSparedIt` failed: 1,441 polls for 400 queries, where there had been 383.
A router now neither polls nor counts again once no member is left to read, which gives 508 to 682.

That fleet also had a minute of timeouts with no zone away. All but a few were of two metrics that meet in one shard. Its members were a starved node and two stand-ins, one of which was in a move that failed over and over. Why a hedge did not save them is not known.

## Not built

| Option | Why not |
|---|---|
| Choosing the reader and the coordinator by load | All three replicas of the largest tenant were the busy nodes, so there was nothing to choose. Once balanced, the busiest survivor at full size used about a tenth more than the mean in the cut. |
| Recording in a label file that it has no clash with the files before it | That needs a new format, and would not help parts that are there already. |
| Lending places while the tenant's tasks wait for a turn | At 75% busy, waits for a place were 3.5 times those for a turn. But the work would only wait in another line, and the study saw it reach other tenants. |

## Wrong guesses

- **That the collector was the cause.** It was the first suspect, and the runtime's source made a good case for it. One timeline ended that.
- **The study's, that the cap on a heavy tenant's places explained a dense fleet's slow queries.** They waited there because those of one job cost several times what they should.
- **That "no shard has moved for a minute" means that a fleet is balanced.**
