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
Control dealt 66 of the 272 shelves again, which cannot help when the sources are what is slow. Neither that nor the uneven sources is fixed.

Model disks reproduced two likely causes. Both are fixed there, which the runs above do not include.

- The disks were capped after the nodes had learnt their limits. A limit also sets how much may be at the disk, so one checkpoint could be queued whole. The slowest commit went from 15.8 to 0.45 s once the pieces' size bounded that too.
- A source whose first reads wait behind others takes its disk for a far slower one. Over six such seconds it used 34% of the disk at first, and 28% with [the changes for queries](a-rebuild-beside-clients.md#what-the-slow-requests-wait-for). It uses 56% now that a very low measure is believed only by steps. Climbing faster gave 41 to 43%.
