# A lost zone and a lost disk on many machines

## The questions

One machine with 32 cores has [cut a zone of up to 100 nodes](zone-cut-at-load.md), and [rebuilt a disk among 30 and 60](dealing-a-rebuild-again.md). It cannot carry 3 million rows a second on 400 nodes, so it leaves these open:

1. With 400 nodes at that load, is every request served through a zone's cut and return, and what is the p99? Connections, seats to move and control's news all grow with the fleet.
2. Does a row cost more CPU on 400 nodes than on 24?
3. How many disks' speed does a rebuild reach when a zone has 136 nodes? Only a model has said 80, and small fleets never cut a seat or halve a shelf.

The smallest fleet that answers them is the full one: 408 nodes, eight to each of 51 machines of eight cores, and eight more machines for the load. One loan serves all three.

## The lost disk

The nodes ran ef03fc42 with TLS. Each had about 300 shelves and 14,000 parts, in 44 days of padded labels. Disks were capped at 250 kB/s, and the load was 6,000 rows and 200 queries a second.

| | First loss | Second loss |
|---|---|---|
| Rebuilt, MB | 867 | 856 |
| Seconds to 5%, 50%, 95% and three copies | 8.6, 26, 47, 62 | 9.1, 29, 52, 65 |
| **Disks' speed**, of a roofline of 90 | **56** | **52** |
| The same from 5% to 95% | 81 | 73 |
| The ETA's error: median, worst | 23%, 49% | 29%, 49% |
| p99 in the worst ten seconds, and the calm's, ms: the largest tenant's writes | 333, 166 | 305, 760 |
| Others' writes | 160, 35 | 137, 93 |
| Queries | 109, 81 | 94, 65 |

The p99s cover about the first 45 s of each rebuild. **There is no fit,** because the second size was not filled. Even the first backfill was cut short for the largest tenants, after four minutes. So the 65 is not shown.
If the start and the tail do not grow, 5 TB would go at the middle's speed, but that is a guess. The second victim was chosen for its 1,855 MB. Over half of that was not its own, probably rows that it had handed over and not trimmed, since merges were off.
The benchmark printed 113 for it, and now counts only what was rebuilt.

In the first loss:

- Control dealt the shelves 2.2 s after the node's start. It dealt 145 of 304 again, and only 0.3% more was fetched than was lost.
- In the middle, receivers wrote about 220 kB/s and fetched 150. The load and each batch's commit take the difference.
- Only about 135 of 272 nodes were sources. The busiest served 9.7 MB, which is 39 s of its cap, so the sets are nearly as tight a limit as the receivers.
- A status took 6 s while disks were full. The clock therefore stops late, and the ETA seemed a steady 6 to 8 s short.
- Seats were moved for balance during the rebuild. They now wait for its end.

What failed:

| Attempt | Why |
|---|---|
| The first, on an earlier build, never reached the fault | Three nodes hung and were evicted once the caps went on. Two had read 8 MB or more in one burst, which fits the kernel's reading ahead and is half a minute of the cap. One wrote 3.5 MB as it released a shard. |
| Uneven disks were not run | Two machines, in different zones, were lost for good just before. |
| The proof by wiping is incomplete | Shards that had a member on both of those machines were rightly refused. Of 30 samples, 24 passed, with 1.1 million rows. Two got 503s, and one was stopped. |
| The other three samples reported a wrong answer, of a series `{}` | The checker read the error line that ends a failed export as a series with no labels. That is fixed. The lines themselves were not kept, so this is inferred. |
