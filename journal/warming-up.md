# Rolling restarts, and what a warm-up costs

## The problem

`ok-to-stop` said yes as soon as a restarted node held every row on its disk. It was still replaying its log, so with the next node gone, reads and writes waited for that.

All runs below are at a fifth of the dense size, on a machine that was several times oversubscribed. Three nodes of one core each shared four cores with the load.

```sh
stemma bench heal --dense --fault roll --series 1500000 --live 75000 --writes 300 --queries 150 --requests 500 --node-cores 1 \
  --node-flag=--memory-bytes=4GiB --backlog 12 --window 8s --after 12s --check-rows 300000 --skip-proof
```

| Build | Failed | Write p99 until warm (calm), ms | Its worst ten seconds | Query p99 (calm) | Until all are warm, s |
|---|---|---|---|---|---|
| f018b79c | 626 | 6,533 (34) | 8,318 | 5,173 (13) | 31 |
| f018b79c | 607 | 7,030 (9) | 7,562 | 7,566 (9) | 16 |
| Only the wait | 0 | 69 (64) | 110 | 32 (16) | 52 |
| All of this, and shipped logs | 0 | 22 (14) | 52 | 16 (12) | 40 |
| The same, with another seed | 0 | 51 (108) | 71 | 20 (12) | 50 |

A roll takes longer, since the warm-ups no longer overlap. Where the writes' p99 was above 50 ms, so was the calm's.

## Who counts as cold

| Option | Outcome |
|---|---|
| The flag by which requests go round a node | It lasts two seconds after any start, however small the node. Four stories that ask soon after a start failed, and a fleet's restart would pay that for every node. It is kept for 0.7.1, whose messages all carry it. |
| **Replaying, or that flag with much data** | Chosen. Much is what the warm-up itself would wait for: 250,000 series in heads, or 16 MiB of open parts. An idle node's flag ends by itself. |

Kubernetes evicts by readiness alone, so readiness waits too. But the same probe fills the clients' Service, which would be empty while a whole site replays.
So a node waits only while most of its partners are warm, and never becomes unready again for this. Otherwise the first node to warm up would get all the clients.

## Where a warm-up's time goes

Three starts of 1.5 M series took 17.5 CPU-seconds in their first eight seconds. The profile is flat, so no change here is large.

| Work | CPU-s |
|---|---|
| Reading definitions and interning | 4.6 |
| Filling heads | 2.2 |
| Sorting and merging their series | 1.7 |
| The label index: sorting again, hashing, and finding series in the last flush's file | 1.0, 0.9 and 0.8 |

| Change | Gain by itself |
|---|---|
| Sort by dealing on the keys' bits (`rows.SortRanks`) | In profiles of `BenchmarkWarmUp`, the index's sort fell from 0.83 s to 0.27 and 0.36, and the head's from 0.33 s to 0.08 and 0.13. |
| Hash series in their order of arrival | Together with that sort, the index takes 345 to 356 ns a series, against 493 to 724, in three alternating runs. |
| Read an edit in one step, and reuse the last series' trailing symbols | In `BenchmarkAMillionSeries`, a new series took 1,304, 983, 791 and 724 ns, against 1,288, 1,155, 1,046 and 844. |
| All three, on the whole replay | **Nothing that showed above the noise:** 1,175 to 1,694 ns a series, against 1,220 to 1,624. |
| Index the heads that queries miss most first | Not measured. It changes only the order. |

## Stand-ins

Stand-ins now [only log](parked-writes.md), and the following applies once they have replayed. A stand-in's head is indexed only once queries have checked four times its series, which is about what the index costs. So a second failure needs no rule of its own.
A follower waits only while it heals, since it would otherwise index just as its seat and its clients came back.

These runs of `bench fleet zone-cut` had six nodes, 900,000 series and a cut of a minute. They were made before logs were shipped.

| | Before | After |
|---|---|---|
| The survivors' index of heads, 15 to 45 s into the cut, in CPU-s | 3.46 of 16.1 | 0.56 of 12.9 |
| Survivors' CPU ÷ calm in the cut | 1.59 and 1.76 | 1.61 and 1.52 |
| Its worst ten seconds | 2.58 and 2.87 | 2.28 and 2.14 |
| The same two in the return | 1.68 and 2.01; 3.16 and 3.92 | 2.16 and 1.88; 3.34 and 3.04 |

The label file of a small flush that a repair waits for is now put off. **That gained almost nothing here:** it moved 0.12 of the return's 2.07 CPU-s of label files.
The rest were of larger heads or of routine flushes. It is meant for fleets of small nodes, and was not measured on one.

## The replay of shipped logs

With shipped logs a dense node was warm after 33 to 38 s, and after 50 to 65 s in a second heal.

At a fifth of the size, replay and index took 13 of the node's 21 CPU-seconds until it was warm, on cores that ran at about 0.6 of their idle speed. That puts the full size at about 40 CPU-seconds.
So **the roofline of this design is about 12 s** on the 3.3 cores that third copies leave, after the 2 s in which replay gives way to the copy. A node then stays cold for 2 s more. Five seconds would need heads that are not built from the log.

A second heal was slower for three reasons:

- The start replays the first heal's segments too, so it has twice the rows. That is as it should be.
- It counted them as its own, of which only four may be live, and so flushed every head in the middle of the replay. Heads that passed half of their bound did the same.
- New heads then filled at the live rate, and the node took that for meeting series for the first time. That keeps it cold for a whole scrape, which is 20 s.

| Change | Gain by itself |
|---|---|
| Decode a write once, into memory that is used again; read varints without a branch; fill heads by runs | 12.1 to 12.6 CPU-s became 10.6 to 11.1, for 70 M rows of 1.6 M series, in three alternating runs. A cell's share of a request has runs of one or two series, so naming them had cost more than reading their samples. |
| All processors while no query reads the node; the largest job first; decode a wave while the last fills the heads | Not measured apart. |
| No flush for the log's sake until the replay has ended, and none for memory below two thirds of the bound | Not measured apart. |
| Judge a first scrape by the growth of the table of series, and not of heads | Not measured apart. A fifth of the size has too low a rate to show it. |
| Take a processor for 16 writes at a time, and not for each | **Nothing above the noise:** 13.8 to 14.8 CPU-s against 13.8 to 15.3. Not kept. |

Three nodes and the load shared four busy cores in the runs below, so the cold node never got two. They had the command at the top of this page, less the roll, the backlog and `--node-cores`, and with `--cores=4`.

| Live rows a second | Warm before, s: first and second heal | After |
|---|---|---|
| 75,000 | 19.5 and 21.4 | 12.7 and 14.8 |
| 15,000 | 12.9 and 14.6 | 10.8 and 15.7 |

## Where the time goes at full size

A trace of the returned node, made twice a second, showed its four cores full from the first parcel until the replay ended. So the warm-up is bound by CPU, and its order hardly matters.
A third to a half of that was the kernel's. The node touches about 7 GB of fresh memory, of which 2.5 GB is the shipped log's page cache.
A virtual machine's host may provide a page only when it is first touched. On one such machine, a GiB took 2.6 s the first time and 0.03 s the next.
On a crowded host, 975d1fd5 had 2.7 cores in the kernel throughout its copy, and needed 8.1 s. 0.7.1 needed 15.5 s beside it.

| Change | Gain by itself |
|---|---|
| Append a series' consecutive rows in one loop, name a repeated ref without a look-up, and read neighbouring writes together, which is not in the release | `BenchmarkWarmUp/backlog` went from 3,741 and 3,529 ns a series to 2,485 and 2,608. The first two help only senders that put several rows of a series together, as imports and the benchmark's backlog do. |
| A start counts the shipped segments of an earlier heal as shipped, and not as its own | It used to flush every head as its replay ended. That was still so after the changes above this section. Not timed apart. |
| Read and decode 16 writes at a time, and not write by write | **Built, and not in the release.** It redraws the simulator's schedules, and 20 seeds then served 65% of writes where 70% are required. 200 seeds passed, with 91%, so that is probably chance. It was not timed apart. On 102 machines, a node that its host left 1.3 cores spent a tenth of them on replay, while a dozen tasks waited for their turn at one small write each. |
| Leave live rows in the heads' queues while the copy has its head start | Not timed. Every series is new then, and the profile puts them at a third of a core. |
| **All of them,** with steps of up to 128 writes | Warm after 25.8 s, and after 21.7 s and 24.2 s in a first and a second heal once the machine's memory had been touched. 0.7.1 took 29.8 s beside the latter. |
| Waves of 256 KiB, to stay in the processor's cache | **Nothing:** 2,839 and 2,618 ns. Not kept. |
| Drop the shipped log from the page cache as it reaches the disk, and replay it with direct reads | **Worse:** three copies in 5.1 s against 2.1, and warm after 30.4 s against 25.8. Not kept. |

The rest is flat. At a quarter of the size, of 10.5 CPU-seconds, heads take 2.7, definitions 2.3, naming and decoding rows 2.2, the label index 1.5, and sorting 0.7.

## What was not built

- **Replay cell by cell.** The study expected it to shorten the cold time. A segment's definitions serve all its cells, and are half of the replay, so they would be read in a pass of their own first.
  Coldness is also said of a whole node. Clients would gain only while all three members are cold, since they otherwise go round: after two kills with `--admit serving`, no request failed,
  and until the node was warm the p99s were 28 ms for writes and 22 for queries, against 26 and 10 in the calm.
