# A rebuild among 400 nodes

## The questions

0.7.1 rebuilt a lost disk at [51 to 60 times one disk's speed](fleet-on-many-machines.md#two-sizes-and-uneven-disks), and two fifths of the zone idled. [The planner](using-the-whole-zone.md) now promises more, but only by its model.
One machine holds 60 nodes, whose sets never run short of partners. That leaves these open:

1. What is the speed when a zone has 136 nodes, and the dead node stays dead?
2. Do all of them receive, and do the sources keep up?

The smallest cluster that answers them has 408 nodes, eight to each of 51 machines of four cores.

## The run

The build was within a few commits of f44cafb9, with TLS. Each node had `--memory-bytes 1536MiB --cores 2 --keep-log 1s --compact-interval 1h`, and control `--replace-lone-after 20s`. The run took 54 core-hours.
`stemma bench past fill --days 12 --day-steps 2 --padding 12000 --even --noise` gave each node 811 MB on about 270 shelves. That is an easy history, of even tenants and closed days. The load was 1,500 rows and 200 queries a second.
The machines' disks were too small for caps of 3 MB/s to mean anything, so the caps are lower than the target asks.

| One node is killed, and stays dead | Disks of 200 kB/s | Then another, at 1 MB/s |
|---|---|---|
| Lost and fetched, MB | 806, 856 | 820, 898 |
| Seconds from the end of the wait to 5%, 50%, 95% and three copies | 12, 38, 61, 87 | 3, 8, 17, 30 |
| **Disks' speed,** of a roofline of 104 and a target of 75 | **46** | **28** |
| The speed in the middle, by the nodes' counters | 80 to 90 | 75 to 90 |
| Receivers, of 135; those with under half of the mean | 128; 16% | 134; 2% |
| The busiest receiver ÷ the mean | 1.6 | 1.8 |
| Failed requests | None | None |
| Worst p99 of ten seconds, writes and queries, in ms | 870 and 200 | 146 and 173 |
| The same in the calm | 550 and 107 | 104 and 101 |

**The target is missed.** The fit is a start and tail of 15 s, and a speed of 56, which is no better than 0.7.1's 55. The idle two fifths are gone, and the middle runs at the planner's figure. What is lost now is the tail: in the second run,
the last 5% took from second 17 to 30, on a few receivers. The first run is spoilt by its cap. From the moment that it was set, some write of nearly a megabyte made nodes seem hung for 4 s, and control evicted 16 of them.

**The proof is incomplete.** All nodes were killed, two zones were wiped, and all were started again with no caps. Forty of 51 samples were read back right, with 261,000 rows. None was wrong.
The other eleven still got 503s after three and a half minutes, because nodes did not answer. The cores of the two wiped zones were full, with eight nodes on four of them.

Part of that load is our own. A node that has lost its disk is ready once a census shows its rows on three copies, and each of the 272 took censuses of all 408 nodes for itself. Those took 20 to 50 s each.
That grows with the square of the fleet when a zone is wiped. How much of the CPU it took was not measured.

A calm status took 0.4 to 1.1 s, and one during a rebuild 2 to 7 s.

## The tail and the hangs

In the second run, the late receivers waited for sources, some of which took eight seconds to reach half of their caps. The busiest of the 172 sources served 13 MB, twice a receiver's share.
Control dealt 66 of the 272 shelves again, which cannot help when the sources are what is slow. [Both have been worked on since](#evening-out-the-sources).

Model disks reproduced two likely causes. Both are fixed there, which the runs above do not include.

- The disks were capped after the nodes had learnt their limits. A limit also sets how much may be at the disk, so one checkpoint could be queued whole. The slowest commit went from 15.8 to 0.45 s once the pieces' size bounded that too.
- A source whose first reads wait behind others takes its disk for a far slower one. Over six such seconds it used 34% of the disk at first, and 28% with [the changes for queries](a-rebuild-beside-clients.md#what-the-slow-requests-wait-for). It uses 56% now that a very low measure is believed only by steps. Climbing faster gave 41 to 43%.

## Evening out the sources

The planner's model lets each receiver draw on all its sources as they are free, and so never showed the tail. `rebuild_test.go` in `internal/node/fetch` runs 135 real queues against model disks of 1 MB/s instead.
A tenth of its sets share a source with another, so its sources allow a speed of 72 to 81. It gave 56, with a busiest source at 1.86 of a receiver's share, which is what the machines had shown.
A receiver took half of each shelf from each source, unless one was four times as slow. So a source in two sets ended with a queue of several seconds, while its partners idled.

Now a source gets no job that would end after a faster one could have brought all that is left. These are medians of five layouts, and their ranges. **The model stays below 75,** and so do [the machines](#the-second-run).

| Disks' speed | Before | After | The busiest source |
|---|---|---|---|
| 11 days of 280 kB on a shelf, as in the run | 56 (54 to 57) | 60 (55 to 63) | 1.86, then 1.64 |
| The same, with a tenth of the sources at half speed | 42 (38 to 51) | 46 (42 to 55) | 1.86, then 1.82 |
| 33 days | 60 (57 to 65) | 67 (61 to 70) | 1.62, then 1.48 |

| Also tried, on the first row | Median | |
|---|---|---|
| One batch for each source before any gets a second | 52 | This was the first guess. Beside the rule above it added nothing either. |
| That, with batches of half the size, or of half a second at the source's speed | 57, 58 | |
| That, and always the source that is faster by half | 59 | |
| The rule, with one batch at most for such a slower source | 61 | Within the noise, so left out. |
| The rule, also for jobs that were taken from a slow batch | 56, but 7 with slow sources in two layouts | Two sources seem to have passed a job back and forth. Such jobs now stay where they are put. |

A receiver has only 22 jobs there, and deals the first third before it knows any speed. That is probably most of what is still lost.

### Dealing again only for a slow receiver

A source now says how long each call waited for its disk. A receiver whose batches spend two thirds of their time so tells control, and keeps its shelves. Time on the link does not count, so a bad link still costs a receiver its share.
In the planner's model, which takes a receiver under 70% of its disk to say so, the speeds do not change and less is moved twice.

| Shelves dealt again | Before | After |
|---|---|---|
| 60 nodes, with one pair of sources at 15% | 22 | 0 |
| 400 equal nodes | 47 | 32 |
| 400 whose speeds vary by a tenth | 49 | 29 |

### A refill's censuses

Each look of a wiped node had every shard counted. The first try left out the keys of all records that do not name the node. `TestAWipedNodeIsNotNewToAnOldControl` showed that to be unsafe, since a restored control's records may not name it.
So the node now waits for its own keys first, which among 408 nodes overlap about a tenth of the shards, and then counts the rest. **That last count, and each roll call, still ask every node.** The gain was not measured.

### Real processes

These are all the runs of `stemma bench recover dead-node`, with 24 nodes on four cores, caps of 3 MB/s, and an even, padded history. The roofline is 5.39. So small a fleet has sources to spare, and no gain was expected.

| Disks' speed | 6e0d6e2a | After |
|---|---|---|
| 155 MB in 12 days, with `--only-live` | 5.3 | 4.8 and 4.3 |
| 140 MB in 6 days, with late rows and queries of past days | 0.9 | 1.6 |

The runs at 4.8 and 1.6 ended with the proof by wiping. All three of the first row had 98 to 100% of the bytes after 9 s, and differ in the last second or two. They are too few to rule out a loss.
In the second row, queries of padded days took 2 s even in the calm, and the tail was of members that lacked writes. That tail is not traced.

Clients still miss the goal of twice the calm. In the first row, small tenants' write p99 went from 8 ms to 279, and to 134 with the earlier build. Nearly all of that was in the first two seconds, when stand-ins were also being seated.
After those, the slowest write of each second took 5 to 56 ms. Nothing was changed for it.

Sixty nodes of 50 MB did not come to rest in four minutes on those four cores, so **their speed is still not measured.** With only 4 MB each, a dead one was rebuilt in 1.5 s, and the proof by wiping read all 53,328 rows back.

## The second run

The changes to the tail are shown only on models. This run has the first one's layout, and asks what they gain on real nodes, and whether the proof by wiping now ends.

The build was 0f7b53cb, and the run took 83 core-hours, of which a fill that overflowed the disks wasted 18. Three nodes were killed in turn, and stayed dead. No request failed in the third rebuild.

| | Caps of 300 kB/s | 1 MB/s | 1 MB/s again |
|---|---|---|---|
| Lost and fetched, MB | 795, 910 | 832, 1,019 | 763, 780 |
| Seconds from the deal to 5%, 50% and 95%, by the nodes' counters | 4, 19, 36 | 3, 11, 20 | 3, 5, 12 |
| Seconds to three copies, by status | 137 | About 49 | 23 |
| **Disks' speed** to that, of a target of 75 | **19** | **17** | **33** |
| The speed from 5% to 95% | 75 | 44 | 85 |
| Shelves dealt again; times that a node was called unwell | 151; 720 | 184; 76 | 1; 3 |

**The target is missed, and only the last column is a clean run.** At 300 kB/s, writes to the disks timed out all over the fleet before the rebuild had begun, as they did at 200 kB/s in the first run. Which write is that large was not traced. The second began before the fleet had recovered.

In the clean run one shelf was dealt again, where the first run had 66. The past days were back after about 12 s. The other 11 s went on four shards whose members lacked writes of the open day, which is not traced, and on statuses that took 5 s each.
Small tenants' worst write p99 was 105 ms against 49 in the calm, and their queries' 121 ms against 89.

Then all nodes were killed, two zones were wiped, and all were started again. **All 51 samples were read back right,** with 244,000 rows: 50 within a minute, and the largest tenant's after 206 s.
