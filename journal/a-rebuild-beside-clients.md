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
They read from the sources, whose caps the rebuild fills before they have learnt them. That is the next thing to try.

### Pacing the link

A receiver timed its small calls, and cut its rate of fetching to four fifths while the quickest of each four was late. On a model link of 120 MiB/s, that gave 88% of the link and a p99 of 13 ms, against 67.
On six real nodes whose replies shared 100 Mbit/s, it took 28 and 12 s in place of 6.9 and 8.2. The write p99 was 308 and 671 ms, against 507 and 516.

The likely reason is that a reply of 1 MiB holds such a link for 84 ms at any rate. So the cuts never brought a calm. Calls would have to shrink first, and that was not built.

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
