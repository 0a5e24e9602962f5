# A rebuild beside clients

## The problem

A rebuild multiplied clients' p99 by 2 to 12, and the goal is 2. With [a wait of one minute](starting-a-rebuild-early.md) rebuilds are also more frequent. A study on model disks proposed five changes.
All five were built. Three are kept, on the models' evidence alone. The two that could be tried on real processes lost there. **The goal is not met.**

## What is kept

These are model disks in virtual time, as in `rebuild_test.go` of `internal/sys/pace`. Each cell has the work's share of the disk, and the p99 of commits in ms.

| Change | Disk, and its calm p99 | Before | After |
|---|---|---|---|
| Pieces halve while six commits of eight are delayed | A queue of 150 MiB/s, 1.0: a source | 98%, 27 | 94%, 2.7 |
| | The same: a writer under the limit | 100%, 10 | 100%, 3.5 |
| | A queue of 500 MiB/s, 0.5: a source | 100%, 4.0 | 90%, 1.6 |
| Pieces stay large once the disk is seen to seek | A hard disk with 20 commits a second, 8.2: a writer | 1%, 24 | 28%, 20 |
| | The same: a source | 21%, 21 | 32%, 30 |
| | With 100 commits a second, 9.1: a writer | 1%, 80 | 22%, 45 |
| A capacity that was met twice is stored for the next start | Capped at 150 MiB/s, 1.0: the first ten seconds | 77%, 34 | 76%, 1.1 |

On a hard disk the limit collapsed because a piece was a fixed time of it. So every limit meant the same number of seeks, and each looked like a full disk. It still takes some ten seconds to find that out, at under a tenth of the disk.

| First try | Showed |
|---|---|
| The least piece follows the quickest recent commit | That time rises while no commit is calm, and took the pieces back to 1 MiB: a p99 of 41 ms. It is now of calm commits only. |
| Judging by the mean of eight commits | Noise alone cut a source from 85 to 55%. |
| Taking any disk with slow commits for one that seeks | A distant disk went from 34 to 60 ms. Now it must also have been full of small pieces, done one by one. |

## What lost

Both are in 8e84b1e5. For these trials a patched `bench recover dead-node` killed the same node again and again, let it return in between, and switched the change on and off. Every round had the three changes above.

### Keeping the write limit while a zone receives

The model promised a receiver's commits 1.1 ms in place of 94, for 77% of the disk in place of all. With caps of 3 MB/s, real processes gave this. The rounds with the limit also paced the link, and all but one gave way on the processors.

| | Seconds | Write p99, ms | Query p99, ms |
|---|---|---|---|
| 12 nodes and 71 MB on four cores of a busy machine, no limit | 9.9, 14.4, 10.2 | 42, 316, 65 | 48, 176, 85 |
| With the limit | 13.5, 17.0, 15.2, 36.8 | 246, 109, 124, 144 | 215, 117, 98, 105 |
| 60 nodes and 235 MB on 32 cores, no limit | 17.1, with 96% at 6 | 89 | 48 |
| With the limit, in the cluster's first rebuild | 8.7, with 96% at 6 | 449 | 374 |

The runs are few and noisy, and some have the tail that is described below. But none shows a gain, and on 12 nodes the copying itself was clearly slower.
The model's disk stores all that it is given. A real one also writes names, inodes and the index, so a receiver with no limit stores about 77% of its cap, and the limit takes its share of that.

Nor were the receivers' commits what clients waited for, since these clients avoid that zone and a write needs only the other two. Without the limit, queries of past days had the worst p99 in most rounds, at 220 to 440 ms.
They read from the sources, whose caps the rebuild fills before they have learnt them, as [a trace](#what-the-slow-requests-wait-for) confirmed.

### Pacing the link

A receiver timed its small calls, and cut its rate of fetching to four fifths while the quickest of each four was late. On a model link of 120 MiB/s, that gave 88% of the link and a p99 of 13 ms, against 67.
On six real nodes whose replies shared 100 Mbit/s, it took 28 and 12 s in place of 6.9 and 8.2. The write p99 was 308 and 671 ms, against 507 and 516.

The likely reason is that a reply of 1 MiB holds such a link for 84 ms at any rate. So the cuts never brought a calm. Calls would have to shrink first, and that was not built.

### BBR on the connections that carry parts

The second try at links left the pacing to the kernel. It is in the commit "Send parts with BBR, so that a full link keeps a short queue".

| Small calls beside the copy, in ms | CUBIC | BBR |
|---|---|---|
| Eight plain streams through a router of 200 Mbit/s with a queue of 50 ms: median; p99 | 51, 51; 55, 53 | 9.4, 9.4; 51, 51 |
| The same at 1 Gbit/s | 42, 46; 54, 52 | 7.6, 7.5; 38, 16 |
| Six nodes on links of 100 Mbit/s: the p99 of writes through the receiver | 37, 38 | 51, 116, 153 |
| Their rebuild's seconds beyond what its bytes need | 1.3, 1.2 | 4.1, 2.9, 4.0 |

So it wins on steady streams, and lost on real nodes. Their links were queues on loopback, where Linux already bounds what one socket may queue, which favours CUBIC. The first CUBIC run was of 0.7.1.
It was removed, since the only test of the product showed a loss. **Links are still not paced.** The next try needs real nodes behind a router.

## What the slow requests wait for

A patched build logged every request, commit, read of a query and piece of background work. It ran `stemma bench recover dead-node --nodes 12 --tenants 120 --days 30 --live 2000`, with caps of 3 MB/s, on four cores of a very busy machine.
After its first three seconds a rebuild cost clients little. These were the causes.

| Cause | What showed it | Now |
|---|---|---|
| Sources kept a queue of 200 to 370 ms for up to 3.5 s | Reads from memory had flattered the measured capacity, so the limit matched the cap. It held pieces back, which counted as proof that the disk was not full, and it even climbed. | Fixed. Queues of 100 ms last up to 0.7 s. |
| Receivers began by fetching twenty seconds of work | Two thirds of the bytes had come after a third of the time. The bound on the flight was from an idle disk, and one quick batch could raise it forty times. | The bound lapses, and a batch can only triple it. |
| A flush on one source delays writes | Slow writes coincide with flushes of 0.5 to 1 MB, which use up a slice of the cap. In the calm the third replica hides that. Such bursts are too short to learn from. | **Not fixed.** |
| The deal's first half second | All requests were slow before any part was read. Twelve nodes shared four cores, so this may not happen on machines. | **Not traced.** |

Each step was tried alone on model disks of 3 to 20 MB/s, over a source's first ten seconds. The last column is a minute beside a neighbour that stalls the disk twice every two seconds.

| Added in turn | Share of the disk | Queries' reads that would wait | Share beside the neighbour |
|---|---|---|---|
| Nothing | 88% | 21.7% | 83% |
| Stalled reads show a full disk, whatever the limit | 86% | 17.8% | 30% |
| The gate rests while the queue drains | 82% | 6.6% | 37% |
| The slowest period is the measure | 78% | 4.4% | 46% |
| No measure is below a speed that has hurt nobody | 79% | 4.3% | 72% |
| Four reads at once | 79% | 3.2% | 70% |

The first guess was that the rest alone would do. It changed nothing or did harm, since the limit that followed was still too high.

These are all the runs on real processes. Each has the worst p99 ÷ calm of the largest tenant's writes, others' writes, and the same for queries. They are too noisy to show a gain, and **the goal of 2 is still missed.**

| Build | History | Speed, of a roofline of 2.31 | p99 ÷ calm | The p99 of queries of past days: calm, rebuild |
|---|---|---|---|---|
| Before | Padded, 121 MB | 2.46 | 10, 5.0; 2.5, 12 | 134, 910 ms |
| Without the last step, and with a flight that only lapses | The same | 2.30 | 6.9, 9.4; 0.5, 2.5 | 130, 626 ms |
| All | Plain, 75 MB | 1.43 | 7.0, 3.6; 1.6, 1.6 | 101, 133 ms |
| All | Plain, 51 MB | 2.17 | 2.7, 5.3; 4.3, 5.3 | 26, 116 ms |

The third run had all its bytes after 11 s, and status then named the dead node as a keeper for six more. That is not traced. The shared disk was near the mark at which nodes take no shelves.

## Sixty nodes

The roofline is 14.6 times one disk's cap, or 5.4 s for 235 MB. The two rounds above had 96% of the bytes after about 6 s, which is a speed of 12, and the busiest receiver had 1.02 times the mean.
But three copies came after 8.7 and 17.1 s, which are speeds of **8.8 and 4.6**. The goal is 11. Filling that cluster takes eleven minutes, and it was not run again, nor with the release, nor with the proof by wiping.

In the slower round, status waited eleven seconds for two keepers that lacked rows of one shard. The simulator showed such a tail when late rows kept arriving and the dead node was a member.
Keepers counted its copy of those for a minute after its last answer, and so saw no hurry. Now they count no silent holder during a rebuild, and look again as one begins.

| From the deal to three copies, in the simulator | Before | After |
|---|---|---|
| A wait of 16 s, as in these trials | 54 and 56 s | At most 2.7 s |
| The default wait | At most 5.6 s | At most 2.5 s |

That this was the tail on 60 nodes is likely, but not shown. Even without it, a rebuild this short is mostly its start and its end, so the speed should be measured with more on each disk.

One more try filled 60 nodes with `--series 33000 --days 30 --padding 12000 --day-steps 48` and 1 GiB each. It was not at rest after eight minutes, and had used 12,000 CPU-seconds. The labels came to 1.2 GB, which is the suspect.
With even tenants, fewer labels for each router and `--compact-interval 1h`, twelve nodes were filled for 22 CPU-seconds a gigabyte.
Sixty such nodes of 720 MB took 90 s to fill on 32 cores, and were still balancing or merging when a limit of 250 s ended the run. **So the speed on 60 nodes is still not measured.**
