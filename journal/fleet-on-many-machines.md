# A lost zone and a lost disk on many machines

## The questions

One machine with 32 cores has [cut a zone of up to 100 nodes](zone-cut-at-load.md), and [rebuilt a disk among 30 and 60](dealing-a-rebuild-again.md). It cannot carry 3 million rows a second on 400 nodes, so it leaves these open:

1. With 400 nodes at that load, is every request served through a zone's cut and return, and what is the p99? Connections, seats to move and control's news all grow with the fleet.
2. Does a row cost more CPU on 400 nodes than on 24?
3. How many disks' speed does a rebuild reach when a zone has 136 nodes? Only a model has said 80, and small fleets never cut a seat or halve a shelf.

The smallest fleet that answers them is the full one: 408 nodes, eight to each of 51 machines of eight cores, and eight more machines for the load. One loan serves all three.

That run left three more, for one repeat on the same layout:

4. Does a new tenant that begins at full load spread? One machine has too few routers to bury a shard as 400 did.
5. Do the fixes since then serve every request through the cut, and bring three copies soon after the return?
6. What are a rebuild's fixed cost and speed, from two sizes, and what does one slow receiver cost?

## The lost zone

The nodes ran a build from shortly before 08a1dfde, with TLS. The load had to be raised in steps, because [the largest tenant did not spread](bugs/large-new-tenant.md) when it began at full rate.
The figures miss every target. They leave out 2,913 requests to nodes that clients could not reach.

| Build 08a1dfde | Failed | Served in the worst ten seconds | Calm p99 | p99 in the worst ten seconds |
|---|---|---|---|---|
| The largest tenant's writes | 160 of 104,873 | 96.3 to 97.1% | 0.44 to 0.46 s | 8.7 to 8.9 s |
| Other tenants' writes | 1 of 317,306 | 99.96 to 100% | 0.13 to 0.17 s | 1.2 to 1.7 s |
| Queries | None of 629,345, but 39 before the cut | 100% | 0.26 to 0.36 s | 1.7 to 5.4 s |

These are the medians of each second's p99, in ms.

| Seconds | Largest tenant's writes | Others' writes | Others' queries | Cores busy on a surviving machine, of 8 |
|---|---|---|---|---|
| Calm | 260 to 460 | 100 to 230 | 240 to 490 | About 2 |
| 0 to 5 after the cut | 737 | 398 | 587 | About 2.7 |
| 5 to 10 | 8,470 | 1,074 | 1,438 | The same |
| 10 to 15 | 7,038 | 534 | 642 | The same |
| 15 to 40, as stand-ins are seated | 290 to 670 | 170 to 500 | 200 to 600 | The same |
| 0 to 10 after the return | 1,089 and 1,664 | 943 and 1,368 | 1,817 and 1,622 | 3.2 to 6.2 |
| 15 to 50, as seats return | 180 to 300 | 60 to 130 | 70 to 170 | About 3.2 |

**The hosts were short of CPU.** In the calm, 9 of 51 machines lost a core or more to other guests, and one lost over five of its eight throughout. 24 nodes on quiet machines had calm p99s of 8 to 11 ms.
The tail halved once the starved machine's nodes were evicted, even though seats were returning then. So the seats' return is no longer a problem, and the calm is no true calm.

These are the causes, the gravest first. They are read from logs and profiles of one run, and none was confirmed by removing it. [A second reading](a-lost-zones-slowest.md) has what was done about them.

1. **The largest tenant stalled from 5 to 14 s after the cut,** with all 160 of its failures. No surviving node averaged over 0.8 of a core, so it was waiting. Two things coincide with that:
   - With a zone away, each write needs both other members, and six nodes of the starved machine took 46 to 411 ms to answer a ping. Each request of that tenant touches all its shards. Seating stand-ins at once where a survivor is slow would shorten this, and evicting a node that keeps turning slow would prevent it.
   - The active control was in the lost zone. Its successor took over in 2 s, and within six more split 33 shards as hot, ten of them that tenant's. Splits should wait while a zone is silent, and after a takeover.
2. **The return's flushes.** Sources flush what the zone has missed, and index its labels. In the profiles that was about 200 of a survivor's 550 ms of CPU a second, and nearly half of it wrote label deltas. Those could wait until the rows are copied.
3. **A status took 7 to 10 s** in the first 36 s of the return, so it could not have shown three copies within 15 s. At 19 s, 35 MB of 2,273 were still on two copies.
4. **`three_copies` never came.** The starved machine's nodes were evicted 5 to 14 s after the return. The returning zone had no seats yet, and so seemed the best place for their stand-ins, which left 84 shards in two zones. A planner's test reproduces that, and it is fixed: a stand-in's zone is now chosen by the seats' owners.
5. **A survivor spent four times as much on reads during the outage,** where the lost zone's share explains twice. Most of that fell on four of the twelve profiled nodes, and two thirds of it went to finding the series. The lost zone had served all of the largest tenant's reads.

### CPU for a row

The fleet saved 36,400 rows per CPU-second and the 24 nodes 83,800, a ratio of 2.3. These are the ms of CPU a second on the mean profiled node, of twelve and of three.

| Work | 24 nodes | 408 nodes | |
|---|---|---|---|
| Calls, and Go's scheduler | 25 | 65 | This grows with the largest tenant's shards and relays. |
| Queries, apart from their calls | 9 | 32 | The same |
| The store and the label index | 18 | 38 | |
| Flushes for moves, their label deltas, and releases | None | 45 | Control made over 360 moves for balance in that minute. The small cluster was at rest. |
| TLS handshakes | 0.2 | 14 | Nearly all were clients': eight senders had just started, and each keeps connections to 408 nodes. |
| All | 73 | 251 | The whole fleet's mean was 205, and 176 just before the cut. |

So the fleet was not at rest, and starved hosts make any work dearer. Even the last, quietest seconds give a ratio of 2. Calls and queries alone exceed the target, so the largest tenant's queries must touch fewer shards.

| Query of the largest tenant | Series on 24 nodes | Seconds | Series on 408 | Seconds |
|---|---|---|---|---|
| A count | 2,942 | 0.037, 0.028, 0.030 | 50,006 | 0.44, 0.38 |
| A sum of rates over a minute | 44,000 | 0.08, 0.20, 0.21 | 750,000 | 2.8, 2.5 |
| The same of its widest metric | 150,000 | 0.23, 0.42, 0.43 | 2,550,000 | 3.8, 3.7 |

## The lost zone again

A second loan asked whether [the changes since](a-lost-zones-slowest.md) had removed the stall, and whether [the largest tenant could start at full load](bugs/large-new-tenant.md#on-408-nodes-the-writes-recover-first).
It had the same layout and load, on fe4c07c6. This time the calm began only once balancing had ended. [No request to a reachable node failed](../docs/performance.md#on-separate-machines), and the 4.6 million rows that were read back were right.

| Seconds | Largest tenant's writes | Others' writes | Others' queries |
|---|---|---|---|
| Calm | 116 to 212 | 27 to 53 | 31 to 95 |
| 0 to 10 after the cut | 155 and 161 | 45 and 50 | 49 and 51 |
| 10 to 40, with the stand-ins | 196 to 352 | 62 to 106 | 87 to 119 |
| 0 to 50 after the return | 129 to 149 | 28 to 45 | 30 to 64 |

These are again the medians of each second's p99, in ms. The return no longer shows. The worst seconds are now around the seating of the stand-ins, when survivors use about twice the CPU of the calm.

**The two runs differ in more than the build.** Seven machines lost a core or more to their hosts in the calm, but none lost over 3.3, and control found no survivor slow during the cut. The active control was not in the lost zone.
So early stand-ins and a takeover were not exercised, and no gain can be put down to one change. Nodes of all three zones now scanned many pages.

| Measure | First run | Second run |
|---|---|---|
| Rows per CPU-second on 408 nodes, and on 24 beside them | 36,400 and 83,800 | 53,000 and 68,200 |
| Their ratio | 2.3 | 1.29 |
| A status during the return | 7 to 10 s | 1.5 to 4 s, and twice about 7 |
| From the return to `three_copies`, and to `converged` | Over 85 s | 18.7 and 51.8 s |
| A sum of rates of the largest tenant's widest metric | 3.8 and 3.7 s | 0.97, 0.86 and 1.6 s |

**The 1.29 is flattered.** One of the 24 nodes' three machines lost a core to its host this time. Against their first figure, the ratio is 1.58.

No byte was on two copies 11.8 s after the return, but that status still did not say `three_copies`, for a reason that was not found. The next one ran as seats began to move. After the first true one, the status of 28 s was false again, with six moves under way.
In each of the two slow ones, the median node reported within 8 ms, and the reports took 6 s. The slowest came from a node of the returned zone.

62 s after the return, the lost zone's control process logged that it had no quorum, left etcd, and joined again within two seconds. The active control then changed. Clients saw no failure, and the cause is not known.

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

### Two sizes and uneven disks

The repeat ran fe4c07c6, with the same caps and load. The history was filled with `--even`, so that no tenant's relays held it up. That is an easier history, so these runs do not compare exactly with those above.

| | 44 days | 88 days | 88 days, uneven |
|---|---|---|---|
| Lost and fetched, MB | 874, 945 | 1,730, 1,811 | 1,788, 1,851 |
| Seconds to 5%, 50%, 95% and three copies | 11, 37, 60, 68 | 12, 60, 111, 130 | 25, 63, 104, 119 |
| **Disks' speed**, of a roofline of 90 | **51** | **53** | **60** |
| Receivers that wrote over 200 kB/s in the middle, of 136 | About 85 | About 80 | About 100 |
| The busiest receiver, MB | 13.4 | 24.8 | 24.4 |
| The ETA's error: median, worst | 30%, 69% | 18%, 50% | 8%, 45% |

**The fit is a start of 5 s and 55 disks' speed, so the 65 is missed.** The earlier guess, that a larger disk would go at the middle's 73 to 81, did not hold.

The work was not shared evenly. In the first two runs, about 50 of the zone's nodes fetched under half as much as the others, whose disks were full. Sources were mostly idle. In the earlier run 110 receivers had been busy.
Why control gave those nodes so little, also when it dealt again, was not found. It is the first thing to look at, and could be a regression since ef03fc42.

The uneven run was faster because more nodes took part. Its caps were in force: the slow receiver wrote 83 kB/s, and some others over 260. Two nodes of other zones had hung and been evicted just before it.
Nodes also hung for 3 to 6 s early in the larger run. Large edits of the index are still not paced, and are the suspect.

After the last run all nodes were killed, and two zones were wiped. All 102 samples of the history passed, with 1.2 million rows, which is 2% of it.

## The commands

These load and watch a fleet:

```sh
stemma bench tokens CREDENTIALS --tenants 12000 > tokens.json    # then copy CREDENTIALS/node to the nodes again
stemma bench load --url URLS --ca CREDENTIALS/node/ca.pem --tokens tokens.json \
  --series 45000000 --tenants 12000 --start 2027-01-05T12:00:00Z --shares 20 --share 0 \
  --rate 150000 --queries 150 --tenant-senders 10 --sticky --fail-over --duration 10m --verify 0.05
stemma bench watch --addr URL --ca CREDENTIALS/node/ca.pem --token-file CREDENTIALS/admin.token --duration 10m --convergence
```

`--fail-over` uses only the URLs that pass `/-/serving`, and reports the requests that a dying node caught separately, as `requests_caught_on_them`. For a store without `/api/v1/export`, pass `--verify 0`. `--read-url` names a separate query tier.

This times a lost disk. `URLS` are the nodes that stay up:

```sh
history="--until 2027-01-06T09:00:00Z --days 90 --series 900000 --tenants 12000 --noise"
stemma bench past fill --url URLS $history --shares 8 --share 0     # each machine takes a share
stemma bench past query --url URLS $history                         # before any late rows
stemma bench cap /data/n17 /data/n18 --disk-rate 3MB --cold         # on each machine, once the nodes are at rest
stemma bench load --url URLS --start 2027-01-06T09:00:00Z --tenants 12000 --request-rows 120 \
  --queries 100 --duration 5m --calm 1m --timeline live.csv &
stemma bench past late --url URLS $history --duration 5m --verify 0.05 &
stemma bench watch --addr URL --lost n17 --disk-rate 3MB --duration 10m &
# After the calm: kill n17, empty its directory, start it, and cap it again at once.
stemma bench past check --url URLS $history --shares 8 --share 0    # after wiping the other two zones
```

- Send no live rows from before `--until`, and keep `--interval` at most the series divided by the rate.
- Before each loss, run `flush` and `compact --force` on every node while it is uncapped. Lower the disks' `read_ahead_kb`, or read-ahead makes a capped node look hung. `bench cap --lift` removes a cap.
- To store many bytes for little CPU, fill with `--padding 12000 --day-steps 4`. Then run the nodes with `--keep-log 1s --compact-interval 1h`, and leave out `past late`.
