# The target on many machines

## The questions

The target is a billion series at 50 million rows a second on 400 nodes. One machine holds six such nodes, which [share a disk](healing-0.8.md#a-lost-zone-of-dense-nodes), and in which each node has half of all rows. That leaves these open:

1. What does a row cost when nearly all of them pass through a router and a relay, and the largest tenant has dozens of shards?
2. How uneven are the nodes, and does the largest tenant's share of the cores bind first?
3. With a disk for each node, what do clients see when a node is killed, when a zone is cut off, in a rolling restart, and after every node has stopped at once?
4. Does control keep up with the seats that then move?

A quarter of the fleet, 102 nodes, is the least that gives the largest tenant's requests the shape that they have at the target. The whole is worth running only once that holds.

## The method

Each of 102 nodes had a virtual machine with four cores and 16 GiB, TLS, `--memory-bytes 14GiB` and default timers. Each zone had a control process on a machine of its own.
Twelve more machines ran 24 senders, which began four seconds apart:

```sh
stemma bench load --url URLS --ca ca.pem --tokens tokens.json --series 255000000 --tenants 3000 --interval 20s --lifetime 360 \
  --start START --shares 24 --share N --rate 531250 --queries 31 --tenant-senders 10 --sticky --fail-over --duration 23m --verify 0.0005
```

That is a quarter of the target's series, rows, tenants and queries. The largest tenant has a third of everything, and the first eight senders are its own. A p99 below is the median, over the senders, of their p99s for ten seconds.

**These machines are worse than real ones.** The network is a tunnel, which took 0.4 of each machine's cores. The hosts withheld 0.7 of a core on average, and from about ten machines 2 to 2.7 of their four.
So every run had the fault of a few starved nodes, in its calm too. A process's CPU time there includes some of what was withheld.

## The first run

Build 975d1fd5 ran for 23 minutes, which took 209 core-hours. **It missed every target.** No answer was wrong, and neither were the 24 million rows that eleven senders read back after the power cut.
One sender ran out of memory in the start, so the load was 12.2 million rows a second. Twelve more did in the power cut, so their rows, which include all of the largest tenant's, were not read back.

| Phase | The largest tenant's writes: failed; p99 | Its queries | Others' writes | Their queries | Cores for a node |
|---|---|---|---|---|---|
| The start, at its worst | 46%; 11 s | 78%; 30 s | 1.6%; 3.4 s | 8%; 1.0 s | 2.1 |
| Calm | Up to 0.3%; 750 to 910 ms | None; 250 to 340 ms | None; 150 to 200 ms | None; 150 to 210 ms | 1.03 |
| A node is killed for a minute | 1.8%; 1.9 s | None; 2.0 s | 0.06%; 270 ms | 0.04%; 260 ms | 1.25 |
| A zone is cut off for two minutes | **85%; 54 s** | **70%; 30 s** | 2.0%; 30 s | 1.0%; 830 ms | 1.9 for a survivor |
| Its return | 72%; 20 s | 70%; 30 s | 0.9%; 2.3 s | None; 670 ms | 2.0 |

- The calm saved 120,000 rows for a CPU-second.
- The killed node had three copies in a status that was asked 4.6 s after its start, and took 5.5 s.
- After the zone's return, a status that ran from 20 to 33 s had 18 MB of 8,500 on two copies. None said `three_copies` before the power cut, nearly five minutes later, because of the second fault below.
- The rolling restart was not run. `ok-to-stop` said no for 80 s, rightly, for the same reason.
- Every process was then killed, and the seals and page caches were emptied. The disks kept what was not synced, so this times a power cut and does not test one. Small tenants were served as before 85 s after the start, but at 40% of the load.

### What it showed

1. **A few relays set the pace of the largest tenant.** A span's relay was a member of its first shard, so by chance some nodes relayed four spans and half of them none. Such a node allocated 340 MB a second, against 35, and used twice the CPU.
   A relay admits 8 MB of calls, and holds each until its rows are saved. With half as many rows again, and shards that now needed both other members, that was full at a latency of 200 ms.
   Three relays refused 135,000 calls. Every request of the tenant needs every span, and each that failed was sent again whole. The first guess, that starved survivors could not commit the rows, explains only the slow shards.
2. **A starved node was offered its seats back for ever.** Control abandoned 576 moves to it in two and a half minutes, and each began again.
3. **The largest tenant was cut into 130 shards** in its first seconds, while the other nodes were still idle. The planner means it to have 26.
4. **Stand-ins were uneven.** One node took 108 and the median nine, and a node that had just been evicted took 46.
5. **A status took 8 to 19 s** whenever any node was starved.
6. **Control kept changing shelves,** with nothing stored but the open day: up to 782 in one step.
7. **The load generator kept a megabyte for each request that waited.** It now keeps only the body.

### Relays

Relays are now dealt to a zone's nodes in turn, in an order that routers work out from the tenant's shards. A span with over 40,000 rows a second has several in each zone, among which each router takes turns.
That second part is needed because fewer shards make fewer spans: with 26 shards, one relay would carry 280,000 rows a second.
A fixed number of relays for each node of the zone was not built. At the brief's load of 3 million rows a second, it would give each node four times the writes for nothing.

## The second run

It asks whether the changes since have ended the largest tenant's collapse, and makes the rolling restart and the power cut that the first could not finish. Only starved machines and a tenant with dozens of shards show that, so it has the same layout.

The build was 2760b8aa with the three commits up to 730c8884. It ran for 22 minutes, which took 195 core-hours. The largest tenant's senders began last, so that it was cut into 41 shards and not 130. That makes the later phases easier than the first run's, and the start harder.
All senders lasted, so the load was 12.75 million rows a second. No answer was wrong. After the power cut, 16 senders read back 33 million rows, all right. The largest tenant's eight had not finished their exports after 40 s, when the machines were given back.

| Phase | The largest tenant's writes: failed; p99 | Its queries | Others' writes | Their queries |
|---|---|---|---|---|
| The start, at its worst | 91%; 68 s | 98%; 30 s | 0.3%; 1.6 s | None; 440 ms |
| Calm, for 30 s | None; 230 to 250 ms | None; **2.1 s** | None; 78 to 92 ms | None; 78 to 92 ms |
| A node is killed for a minute | 0.08%; 340 ms | None; 490 ms | 0.06%; 103 ms | 0.02%; 106 ms |
| A zone is cut off for two minutes: its worst ten seconds | **71%; 35 s** | **48%; 30 s** | 2.1%; 30 s | 2.0%; 2.0 s |
| Its second minute | 2.7%; 2.5 s | 7%; 30 s | None; 170 ms | None; 190 ms |
| The first minute of its return | 0.6%; 1.8 s | 0.3%; 10 s | None; 300 ms | None; 230 ms |
| Balancing and the first flush, for two minutes | 0.9%; 2.7 s | 3.4%; 30 s | None; 400 ms | None; 270 ms |
| One zone is restarted, once `ok-to-stop` allows it | **21%; 10 s** | 20%; 30 s | 0.4%; 2.0 s | 0.06%; 270 ms |

Failures include the requests that were on their way to a node as it was lost. Those to the zone that was cut off ended after the senders' 30 s.

| At the target | Must | The first run | The second |
|---|---|---|---|
| Rows for a CPU-second | 200,000 | **120,000** | **130,000** |
| Calm p99: other tenants; the largest | 50 ms; 250 ms | **200 ms; 910 ms** | **92 ms; 250 ms for writes, and 2.1 s for queries** |
| A killed node: three copies; the worst p99 of writes ÷ calm | 5 s; 2 | **5 to 10 s; 2.3** | 1.1 to 2.9 s; 1.4 |
| A zone: served; three copies | 99.9%; 30 s | **No; not in five minutes** | **No; 170 s** |
| A power cut, until clients are served as before | 2 minutes | Not measured at full load | **3 minutes, and the largest tenant's queries not in five** |
| A rolling restart | No failure | Not run | **Failures, in the one zone that was tried** |

The killed node's figure is between the asking and the answer of the first status to say `three_copies`. A later one found 61 bytes short again. The calm was short, since the start took until four and a half minutes after the largest tenant had begun.
Many changes came between the runs, on other machines, so no gain can be put down to one of them.

**The whole target was not run,** since a quarter does not hold.

### What it left

1. **The largest tenant's queries fall into a state that feeds itself.** After its seats have moved or its nodes have started, their series are not in the label index yet, and a query reads every series of its metric.
   Such scans need one of a few places, and 500 waited for those on single nodes. They used as much CPU as the indexing that would have ended them. Their callers gave up after 30 s, and new ones had taken their places.
   It lasted for two minutes after the start's writes had recovered. Five minutes after the power cut, 15% of its queries still failed, most of them of one metric, and the one error that was kept names a single replica with "too many reads at once".
   Try refusing such a scan at once while others wait, so that the index catches up, and reading from a replica that has its index.
2. **Stand-ins and new routers cost most in the first 40 s of a cut,** when each meets millions of series for the first time. Interning them was 12% of the profiles, against 3% in the calm. That is when the largest tenant's writes fail.
   They had recovered a minute into the cut, where in the first run they never did. Stand-ins were now even: 32 at most, and 17 at the median.
3. **One slow node holds three copies back.** Of 16.6 GB, 93% were back 9 to 11 s after the zone. The last 18 MB, of two shards on one node, took two more minutes. The guess was that a starved node's replay gets almost no CPU, but [fetching does not wait for that](a-slow-return.md).
   Replaying 16 writes in each turn on a processor was built for it. It is not in: it was never tried on a starved node, and its schedules failed the floor of service in two sets of 20 seeds, though 200 passed.
4. **A zone's restart is a zone's cut with a cold return,** and fails for the same reasons. `ok-to-stop` needed two and a half minutes to say yes, since some node was always warming up after a move.
5. **The cost of a row hardly moved.** Scans were 15% of the calm's profile, and label files 10%, both left over from the start. Nodes whose hosts withhold nothing would do better, but that is not measured.

## The third run

The first two left two questions, which only the same layout can answer. How much of their failure came from the starved machines? And what refuses the largest tenant's writes in the first 40 s of a cut?
So this run has 6e0d6e2a, leaves out the machines whose hosts withhold the most, and keeps every node's stacks and counters during the cut.

Of 114 machines, 12 were left out by what their hosts withheld in a busy loop of 8 s. The rest then lost 0.2 of a core on average, and one to five of them over 1.5. The largest tenant's senders began last, 8 s apart.
The run took ten minutes and 118 core-hours. No answer was wrong, and all 24 senders read back their samples, of 29 million rows.

From here on, a p99 is the median, over the senders, of the worst second's p99 in ten seconds, which is harsher than the measure above. Requests that were caught on a lost node are left out.

| Phase, at its worst | The largest tenant's writes: failed; p99 | Its queries | Others' writes | Their queries |
|---|---|---|---|---|
| The start | 36%; 17 s | **88%; 30 s** | 0.03%; 1.6 s | None; 630 ms |
| A zone is cut off, before those queries had recovered | 5%; 5.6 s | 37%; 30 s | None; 2.1 s | None; 2.0 s |
| Its return | None; 1.3 s | 0.4%; 30 s | None; 170 ms | None; 270 ms |
| One zone is restarted | 0.3%; 2.5 s | 0.08%; 19 s | 0.03%; 1.6 s | 0.04%; 1.1 s |
| A minute of calm, after all that | None; 240 ms | None; 150 ms | None; 77 ms | None; 100 ms |

The calm saved 137,000 rows for a CPU-second. Status first said `three_copies` 25 s after the zone's return, and then lapsed a few times.

**Starved machines were most of the cut's failed writes, and none of the queries' collapse.** Over 1% of the largest tenant's queries failed for 280 s, the cut included, while the mean node used under half of its cores. The stacks led to three fixes.

| Seen | Cause | Fix |
|---|---|---|
| Ten nodes had 500 scans waiting each | Parts were indexed at the lowest priority, which gave way to the scans that waited for them | [Parts that queries miss are indexed at once](missed-parts.md) |
| Routers with idle cores refused writes as over the tenant's share | Their pacing went by wall time | [The pace has a floor](pacing-with-a-floor.md) |
| Six returned nodes waited to be followed | A survey from the time of the cut had failed, and dropped them | [A follower that has just asked is kept](a-slow-return.md) |

The guess that a starved node's replay holds three copies back was wrong: with a tenth of a core, a node had them in 2.2 s.

## The fourth run

It asks whether those fixes have ended the collapse and the refusals, and adds the killed node and the loss of power. The build was 426a7dc7, and the machines were chosen in the same way.
**Their hosts were worse,** and withheld 0.4 to 0.8 of a core on average, and over 1.5 from about ten machines. So this run lies between the second and the third, and no small difference from either means anything.
It took 18 minutes and 188 core-hours. No answer was wrong, and after the loss of power all 24 senders read back their samples, of 52 million rows.

| Phase, at its worst | The largest tenant's writes: failed; p99 | Its queries | Others' writes | Their queries |
|---|---|---|---|---|
| The start | 47%; 21 s | 85%; 30 s | 0.4%; 3.1 s | None; 880 ms |
| Calm: the median of 50 s | None; 290 ms | None; 220 ms | None; 114 ms | None; 124 ms |
| A node is killed for a minute, and returns | None; 540 ms | None; 2.3 s | None; 420 ms | None; 420 ms |
| A zone is cut off for two minutes | 14%; 6.9 s | 27%; 30 s | 0.6%; 3.2 s | 0.02%; 2.2 s |
| Its return, and the first flush | None; 1.1 s | None; 13 s | None; 580 ms | None; 680 ms |
| One zone is restarted | 1.8%; 3.3 s | 0.04%; 17 s | 0.01%; 2.7 s | 0.06%; 1.6 s |

Over 1% of the largest tenant's queries failed for 130 s of its start, which ended 30 s after its writes had recovered. In the third run, 11% still failed 90 s after that, when the cut began. After the loss of power they recovered with its writes, where in the second run 15% still failed after five minutes.
As before, every process was killed and the seals and page caches were emptied, but the disks kept what was not synced.

| At the target | Must | The fourth run |
|---|---|---|
| Rows for a CPU-second | 200,000 | **145,000** in the calm, and 130,000 at the end |
| Calm p99: other tenants; the largest | 50 ms; 250 ms | **124 ms; 290 ms** |
| A killed node: three copies; p99 ÷ calm | 5 s; 2 | **4.6 to 7.3 s,** between the asking and the answer of a status; **1.9, 10, 3.7 and 3.4** |
| A zone: served; p99 ÷ calm; three copies | 99.9%; 3; 30 s | **No; over 18;** first at 25 to 28 s, and **without a lapse from 36 s**. All but 8 MB of 12.4 GB were back after 12 s |
| From the start after a loss of power, until clients are served as before | 2 minutes | Under 1% of any kind failed from 124 s on, and the p99s were back after **165 s** |
| A rolling restart | No failure | **Failures,** in the one zone that was tried |

**The whole target was not run,** since a quarter still does not hold.

## What is left, the largest first

1. **New series on a few nodes.** A start and the first seats of stand-ins each give some nodes millions of series at once. Their cores fill, and since each of the largest tenant's requests needs every shard, all of them wait. Series are still created before a write is logged.
2. **A scan that waits for an index is not refused.** It holds its query for the client's whole 30 s. A router could read from a replica that has its index.
3. **`three_copies` lapses while seats return,** for a few bytes or a shard that is moving, long after the bulk is back.
4. **Every sender has a p99 of 2 s at the first moment of a cut.** That is probably the wait before a lost node is passed over.
5. **The cost of a row.** The tunnels and the hosts are part of it, and how much is not known.
