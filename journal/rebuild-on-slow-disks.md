# Why dealing a rebuild again had made it slower

[Dealing again](dealing-a-rebuild-again.md) was tuned on padded labels under a light load. The first time that the benchmark's own case ran beside the release on 32 idle cores, it had lost a third of its speed.
The command was `bench recover lost-disk --size 0.5 --series 4000 --skip-proof`, once for each build. The release's host was short of CPU.

| | 0.6.0 | 34141a14 |
|---|---|---|
| Seconds to 50%, 95% and all of 53 MB | 12, 24, 31 | 12, 35, 44 |
| Share of the roofline | 71% | 50% |
| The busiest receiver, MB | 6.0 | 9.2 |
| Small tenants' write p99, and the calm's, ms | 158, 5 | 1,307, 18 |
| Query p99, and the calm's, ms | 183, 127 | 436, 197 |

**The roofline** is nine receivers with two thirds of 400 kB/s each. The live load takes 42 to 53% of every cap in the calm, in commits of about 8 KiB. So the roofline is within reach only because a receiver's commits become few and large once its disk is full.

## Finding the causes

The set-up takes three minutes, of which the fill is only 11 s on an idle machine. The rest is the hand-over and balancing, which wait on purpose. So one filled cluster of 30 nodes was stopped and copied, and each trial began from that copy.
Each node's bytes under its cap, bytes fetched and served, and limits were sampled every two seconds. Setting those side by side found nearly everything below. The totals had shown none of it.

| Seen | Cause | Change |
|---|---|---|
| Receivers' write limits swung between 49 and 830 kB/s | At this speed, the 0.4 s from which a capacity is measured has only a few dozen pieces | A healing node has no write limit, only a queue of a quarter of a second |
| A batch of 18 kB took 1.2 s | A commit is a chain of syncs. The bound on what is under way took that for a slow disk, and made batches smaller still | The bound is at least 768 KiB, and batches that are committing do not count |
| 54 shelves were dealt again, of 52 | Speeds in the first seconds show which source answered first. Each move costs offers, a release and trims | A speed counts after 8 s, and a receiver is late at 25%, not 5% |
| Offers took up to 4.5 s | Their footers were read outside the budget, with the kernel reading ahead | They are paced |
| The last batches, of 210 kB, took 10 s | Direct writes go one at a time. Each piece of 4 KiB waited for the cap's next tenth of a second | Pieces under 128 KiB go through the page cache |
| No byte arrived for 4 to 6 s, and calls timed out | A source served all calls side by side | The oldest call has the disk first |
| Sources read 2.6 MB/s, served almost nothing, and then limited themselves to a sixth of the disk | To find the middles of shelves, they read parts outside the budget | Weighing is paced |
| A receiver at a third went on for 25 s after all others | Its sources were all late, so none of its batches counted, and it fetched 4.7 MB. Its last shelf waited behind those that had gone to others | Late sources at most double the bound, and control is told of the unwanted bytes |
| That receiver was evicted in mid-rebuild | Once relieved of its shelves, it was no longer excused its slow syncs | The excuse lasts for the whole rebuild |

These are single runs from the copy, on four cores of a busy machine. The changes within a row were not timed apart.

| With | Seconds for 54.6 MB | Share of the roofline | Dealt again | ETA's error: median, worst |
|---|---|---|---|---|
| No write limit | 32.2 | 70% | 32 | 34%, 46% |
| Larger batches, later dealing, paced offers | 28.7; 31.8 | 79%; 72% | 8; 4 | 24%, 71%; 50%, 55% |
| The page cache, the oldest call first, the bound on late sources. From here the index stays cached, as in the benchmark | 25.6 | 89% | 6 | 10%, 30% |
| Tried and dropped: steps of 8 KiB, not 32, for the zeros ahead of the log | 26.0 | 88% | 5 | 21%, 34% |

Pacing the weighing was timed on 12 nodes with caps of 3 MB/s, whose shelves are large enough to be halved. It took 172 MB from 19.7 to 17.6 s.

In the model of 400 nodes, a later mark costs little. These are disks' speeds, and the shelves dealt again.

| Late at | Equal disks | Speeds vary by 10% | And one receiver at a third |
|---|---|---|---|
| 5% | 85, 112 | 83, 112 | 81, 105 |
| **25%** | 85, 47 | 79, 49 | 81, 52 |
| 50% | 81, 3 | 79, 22 | 78, 16 |

## The ETA

The rate counted the bytes that sources read, and what is left was counted in bytes stored. For sifted blocks the first is several times the second, so a drain said 15 to 27 s for 100 s. Both are now bytes stored.

On caps of 400 kB/s the ETA was a steady 1 to 2 s short, and on caps of 3 MB/s over a second long. Its allowance for the last steps was 2 s. It is now half a second, and the time that one receiver takes for 640 KiB.

With that, and unrelated changes that had landed meanwhile, two more runs from the copy took 27.6 s each, which is 82 to 83% of the roofline. Their ETAs were out by 17% and 9% at the median, and by 59% and 100% at worst.
In the last, a status at 6 s still had no ETA.

## What clients wait for

A cap of 400 kB/s is 40 kB in each tenth of a second, or five commits. A program with no store in it shows what that allows. It synced 700 bytes to a log 18 times a second at random, as a node here does, beside a copy that was paced perfectly in pieces of 4 KiB.
These are the commits' p99s in ms, in three runs of 40 s. The first was disturbed by other work on the disk.

| The copy's share of the cap | At 400 kB/s | At 3 MB/s |
|---|---|---|
| None | 27, 1.3, 1.8 | 11, 1.0, 1.7 |
| 30% | 1.7, 1.0, 2.4 | 2.4, 3.3, 1.1 |
| 57%, which is 85% of the roofline | 73, 78, 43 | 18, 0.9, 2.2 |

So at this cap no receiver can both reach the target and commit quickly. That does not prove that clients must wait, since a write needs only two zones. But it leaves them no way round a stall in either.
In the calm, 0.5% of those zones' commits take over 32 ms, and a hedge hides that. In mid-rebuild 1.2 to 3.3% do. Just after the loss 5 to 8% do, while every partner flushes, and a small file's blocks fill a tenth of a second.
Queries of past days wait for sources, whose limits on reads overshoot the cap. **Neither is fixed.** The four cores were also full in the first two seconds.

With caps of 3 MB/s, on 12 nodes, small tenants' write p99 was 19 ms against 13, and queries' 24 against 7. That is one run. Before the weighing was paced, they were 195 against 9 and 15 against 6.

## Sixty nodes

**One run here was much worse than before.** [Later runs](#what-follows-a-rebuild) did not repeat it. That run of `bench recover lost-disk --calm 12s` at 304d3dca, on 32 idle cores, took 45 s for 79 MB. That is 35% of the roofline, where earlier builds had 62%.
It then passed the proof by wiping, of 208 million rows.

| Second | 3 | 7 | 12 | 20 | 28 | 34 | 43 |
|---|---|---|---|---|---|---|---|
| Fetched, % of the lost bytes | 9 | 54 | 79 | 102 | 110 | 111 | 111 |
| ETA, s | 35 | 15 | 10 | 4 | None | None | None |

Small tenants' write p99 was 1,178 ms against 4.2, and queries' 650 against 232. The disks wrote 2.2 times the lost bytes. The run did not record what status was waiting for; the benchmark now prints that. These were the suspects:

- A receiver that is done stops counting as healing, and starts on label files, trims and moves with a disk whose speed it has not learnt. Status allows a write only 1.5 s to reach its third copy.
- One node hung for six seconds and was evicted, after which its copies did not count for 30 s. A first short hang is now forgiven sooner.
- The wiped node writes what its seal knows in one edit, 1.5 MB on 30 nodes, and then releases it shard by shard.

On 30 nodes, a receiver at a third has a cap below its share of the live load. The rebuild itself then ended in about 31 s, but that node was evicted, and three copies came only after 80 and 97 s.

## What follows a rebuild

The same command was run again at aefab6ed, on 32 cores, while each node's disk and metrics were sampled every second. It took 22.8 s, which is 69% of the roofline, and had no long tail.
But two receivers and the wiped node kept their disks full after their last byte had come, and the write p99 reached 1,256 ms just as three copies showed. The benchmark stops looking at that moment.

So the next trials went on watching. They began from a stopped copy of 24 nodes, which gave each receiver the same 4 MB and each node about the same load as on 60.
In the first, the wiped node wrote at its cap for 24 s after the rebuild, although its budget had admitted only a tenth of that. Control evicted it as slow 16 s after three copies, and status then lost `three_copies` again.

`strace` showed what it was writing. A receiver whose shelf is dealt again deletes what it has copied, once the next one has taken that over. Those parts lie in packs.
**Each part's deletion took four syncs, and punched every earlier gap of its pack again.** That wrote several times the part's own 10 kB. Sixteen ran at once, outside the budget, and the log got three or four commits a second.

This is the likely cause of the 45 s too: it begins when control sees the last shelf copied, and if no status has shown three copies by then, the next ones meet full disks. That is inferred, since the slow run kept no trace.

These trials ran alternately on four cores. Each row adds one change to the row above, and each trial watched for 16 s after three copies. The roofline is 15.8 s.

| With | Seconds for 29.5 MB | Median's share of the roofline | Verdicts of "unwell" afterwards |
|---|---|---|---|
| None | 18.8, 19.2, 20.0 | 82% | 2, 2, 1. The last was evicted |
| The parts of one pack deleted together | 18.7, 20.1, 19.2 | 82% | 0, 0, 1 |
| The planner woken after the wiped node's registration is committed. It had been woken before, found nothing, and slept for a second | 19.4, 17.0, 17.6 | 90% | 0, 0, 1 |
| A healing node's full disk tried every 5 s, not every second. A trial writes 16 kB or more | 17.1, 17.9, 18.6 | 88% | 1, 0, 0 |
| Tried and dropped: dealing the wiped node 2 MB less, for the knowledge that it has to write | 17.6, 17.1 | 91% | 0, 1 |

The first change does not speed the rebuild up. With it the wiped node's disk is mostly free within ten seconds, where it had stayed nearly full to the end of the watch. Deletions are still outside the budget.
The third should free about 3% of a cap of 400 kB/s, which these runs are too few to show. Earlier trials, while other work overloaded the machine, took 18.8 to 21.9 s with no order among the builds.
One of those, with the dropped change, did not end in two minutes: disks hung in all three zones, probably because the one that they shared had stalled.

With the three changes, 60 nodes on 32 cores took 21.3 s from a stopped copy, which is 74%. They fetched 100% of the lost bytes, not 109%, and `three_copies` held for the 14 s that were watched.
The disks of all zones were still nearly full for four seconds after the rebuild, for a reason that was not found. The write p99 was then 780 ms, and there were eight verdicts of "unwell", with no eviction.

These guesses were wrong, or gained nothing:

| Guess | Result |
|---|---|
| Label files and merges of finished receivers slow the end, and partners' flushes the start. All three were put off during a rebuild | 19.0 s against 18.5. With uneven disks and one receiver at a third, 23.4 against 22.0. At 250 kB/s, 33.6 against 31.0. Each is one run. Fewer of the partners' commits were slow in the first two seconds, but clients' p99 was no better |
| The wiped node's label files fill its disk afterwards | It went on writing them after the disk had become free |
| With large folios, a commit rewrites all the zeros that were written ahead of it | A small commit costs 4.6 kB after zeros of any size, and 8.5 kB with none |

On 60 nodes the middle runs above the roofline. What is lost is fixed: two seconds before the receivers' disks are full, and three or four from the last byte's arrival to a status that shows it. The target allows 2.8 s beyond the roofline's 15.7.
