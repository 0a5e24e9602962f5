# The end of a rebuild among 60 nodes

The goal was to rebuild a dead node among 60 at 11 disks' speeds, of a roofline of 14.6. **At full size it is missed.** With a third of the data and of the caps it is met in most runs.

## Where the time went

The small runs had 134 MB on each node and caps of 1 MB/s, so the same roofline of 9.2 s. They began from one stopped cluster, on eight cores of a machine whose disk was shared. The full runs had 400 MB, 3 MB/s and 32 idle cores.
Both used [the manual's command](../docs/performance.md#among-60-nodes). The times are seconds from the deal.

| Size | Build | Half of the receivers had finished | 90% | The last | Three copies | Disks' speeds | Receivers on disk, waiting |
|---|---|---|---|---|---|---|---|
| Small | Before | 9.0 | 10.5 | 10.5 | 14.9 | 9.0 | 82%, 11% |
| | | 10.0 | 11.4 | 11.4 | 15.4 | 8.7 | |
| | After | 9.4 | 10.6 | 10.6 | 10.8 | 12.3 | |
| | | 11.0 | 12.9 | 13.4 | 13.7 | 9.8 | |
| | | 9.1 | 9.6 | 10.4 | 10.4 | 13.0 | |
| Small, with a receiver at a third | Before | 11.4 | 12.4 | 12.4 | 13.7 | 9.7 | |
| | After | 11.1 | 11.9 | 12.5 | 13.0 | 10.3 | |
| Full | 0.8.0 | 10.1 | 14.4 | 14.4 | 14.4 | 9.3 | 73%, 24% |
| | | 10.5 | 12.6 | 12.6 | 12.9 | 10.3 | 66%, 29% |
| | After | 14.0 | 18.0 | 18.0 | 18.9 | **7.0** | 51%, 45% |
| | | 12.8 | 16.8 | 17.2 | 17.2 | **7.7** | 51%, 47% |
| | | 11.8 | 11.8 | 12.8 | 13.1 | 10.2 | 78%, 21% |

The full runs took turns, and there was no time for a third of 0.8.0. The slowest ended with the proof by wiping, of 982,327 rows.

Each node's bytes under its cap, its batches and every status were traced in the small runs. The disks write 1.17 times what they store, so a receiver that never rests needs 8.3 s.

| Why the last were last | Cost | Now |
|---|---|---|
| Members [repeated for 15 s](bugs/status-is-late-for-a-short-rebuild.md) that the dead keeper was missing | 4 s | Fixed. This is nearly all of the gain in the small runs |
| A stand-in that keeps its seat began to copy it as bulk, a moment before it heard of the rebuild. Such a batch has a fiftieth of each disk, and its rows cannot be asked for again until it ends | One batch of 740 kB took 10.5 s, and ended last | Fixed: the batch is stopped, and what has come is written as a repair. It was not timed apart |
| One pair of sources had 12% of the node's bytes, seats included. Beside queries, each gives 60 to 80% of its disk | 3 s, in the run at 9.8 | Open |
| Shelves are dealt round the seats that stand-ins keep, and control then moves some of those seats to receivers that have a full share | Those get 10 to 25% more | Open. The seats would have to be spread before the deal, which needs their members' reports |
| A receiver's first batches all wait for two sources | About 1 s, and 3 s for a few | Open |
| A slow receiver's speed counts only after 8 s | About 1.5 s | Kept |

## What was tried and dropped

These are all the small runs of each, on the same three victims.

| | Disks' speeds | With a slow receiver | |
|---|---|---|---|
| As built | 12.3, 9.8, 13.0 | 10.3 | |
| While nothing is being written, a late source stops counting toward the flight after 0.2 s, not 2 s | 11.7, 10.9, 12.0 | | No gain. In the model of 408 nodes it gave 62 against 60 |
| That, and a speed counts after 4 s | 11.9 and 12.0, for the first and third | 11.7 | One run shows a gain, and 3% more is fetched in all. The 8 s were chosen [on slower disks](rebuild-on-slow-disks.md), which were not run again |

## The wrong guess

The small runs made the 15 s look like the whole cause, since the manual's two runs took 16.1 and 16.7 s. But at full size 0.8.0 twice ended sooner than that, and the new build twice ended later, with its receivers waiting for half of the time.
**So the new build may be slower there than 0.8.0, and five runs cannot tell.** Each fills a cluster of its own, and none was traced.

## What only larger shelves show

Two more runs had 30 nodes of 240 MB on caps of 3 MB/s, each freshly filled. They gave 4.8 and 4.9, of a roofline of 6.9, and had the full runs' tail.
In the second, the source for which the last receivers waited read 46 MB and served them 15.

| Seen | Now |
|---|---|
| Stacks showed 10 to 14 of the 29 nodes weighing parts, each time that they were looked at after the deal. Control asked for the middle of every moving shelf over 2 MiB, in case it would halve one. A part with few blocks is then read whole. The small runs' shelves had 1.3 MB, and the full runs' have 4 | Control asks only once a late receiver has a shelf whose half would take it over 2 s. The planner's model is as fast with that. **The gain on real processes is not measured** |
| Seats began to move for load while the node was away. With them, 314 MB were fetched for 242 | Open. The benchmark does not wait for the load to be steady, so this varies from run to run |
| One source kept to 55% of its disk for six seconds, after it had twice measured too little | Open |

A query that reads a megabyte also makes its source's disk seem slower than it is. Counting such reads toward the capacity raised a model source's share from 43 to 58%, and took those queries from 450 to 515 ms.
The second run had that change and gained nothing, so it was dropped.

## At full size, with every change

Build ba1cfb5f ran three times on 18 cores, while simulations had the machine's other 14. No request failed.

| Seconds: half, 90%, the last | Disks' speeds | Receivers on disk, waiting | Read from disk by receivers; by sources, MB | Write p99, ms: the largest tenant, others |
|---|---|---|---|---|
| 10.3, 12.0, 13.1 | 10.1 | 73%, 26% | 107; 607 | 25, 219 |
| 11.3, 17.1, 17.1 | 7.8 | 67%, 32% | 282; 911 | 309, 271 |
| 15.1, 22.9, 22.9 | 5.7 | 60%, 34% | 469; 1,270 | 383, 242 |

So the change to the middles did not end it. **The time grows with what the disks read,** which is far more than the 400 MB that a rebuild needs, and receivers need to read nothing.
The suspect is [reading back](reading-back.md) for seats that move meanwhile, which 0.8.0 did not do, and which shares the capped disks. Nothing has traced those reads yet.
