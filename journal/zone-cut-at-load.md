# Serving through the loss of a zone

## The problem

When a zone of 414 nodes was cut off, [13% of the largest tenant's writes failed](zone-outage.md#on-414-nodes) in the worst ten seconds, and the others waited 15 to 30 times as long as usual.
The benchmark for it took seven minutes. This short form takes under three, and shows the same miss:

```sh
short="bench fleet zone-cut --sticky --calm 10s --hold 32s --days 3 --verify 0.002 --timeline seconds.csv"
stemma $short --node-cores 1 --live 360000 --queries 540
taskset -c 24-31 stemma $short --nodes 100 --cpus 0-23 --live 300000 --queries 300 --dir /dev/shm
```

A cut of 32 s is just long enough for all stand-ins to be seated. The timeline showed four events: the lost zone's clients arriving, the flush of every head three seconds later,
the stand-ins, and the return. The return was by far the worst, and had all the failures.

## What was found, and what each change gave

The figures in this table are from 12 nodes that shared four cores of a busy machine, at 90,000 rows and 150 queries a second, with their data in memory. Each is one run, and gives the
small tenants' write p99 in the worst second, whose calm is about 4 ms. Each row includes those above it, so they are leads and not each change's gain alone.

| Found | Change | Then |
|---|---|---|
| | None, at 120,000 rows a second | 789 ms, and 33 requests failed |
| A zone that is cut off still reaches itself, so its nodes said that they served. Clients came back at once, to nodes whose dials were backing off, and which gave up on a write after half a second because their peers still seemed unreachable. | A node that reaches neither control nor another zone is not ready. It stays so until it has connected to every node and has its seats and rows. | |
| A third of all coordinators and relays changed at the cut, and each change spells every series out again. | Both are in the router's zone. | |
| Seats were paced only in fleets of about 100 nodes or more, though a node's share of the work is the same in any. | Any busy fleet is paced: 15 s out, and 8 s back. | 381 ms with these three, and no failure from here on |
| The returning nodes fetched all their shards at once, and then kept fetching the newest writes from the logs until they had the seats. | A node waits up to 10 s for a seat before it fetches, and without a seat never fetches rows that have three copies. | 129 ms |
| Flushes and surveys kept requests waiting. | [Background work gives way](giving-way.md). | 143 ms at the return. The flush after the cut fell from 39 to 11 ms. |
| Seats moved in lumps, a second's worth at a time, and came back with the busiest first. | Control plans eight times a second while it paces, and returns seats in the order of their keys. | 139 ms in the first second, and 12 in the next, from 32 |
| Each change of a record held up all of a node's commits until the index was synced. | An ack waits only for its own shard's record. | Not measured alone, since it needs a real disk |
| A stand-in flushes its rows in order to delete them. That was a quarter of the survivors' extra CPU in the return, and each release is a third change of the record. | Releases wait until the zone has been back for 15 s, and then go one a second. | See below |
| Adopting any record read all of the table: 3.5% of the CPU of 48 nodes in a return, and growing with the fleet. | Only the stretch that changed is read. | Not measured alone |
| Every head was flushed three seconds after the cut, while the new clients' series were being learnt. | The heads are cut at once, and flushed over the next eleven seconds. | See below |

A relay holds a call for up to 80 ms, and a node counted as silent after 15 to 30. So writes and queries went round healthy relays. The test that writes stay in their zone found that, and the time that a relay lingers no longer counts.

## On an idle machine

These are single runs of the short form, on 32 AMD EPYC cores that ran nothing else. Each cell has the p99 of the worst ten seconds ÷ the calm's, and the calm's p99 in ms.
Other work on [background tasks](giving-way.md), the store and the label index lies between the builds. f16fad78's driver also asked for the status many times a second during the return, and the later ones once.

| Nodes | Build | Busy | Failed | Largest tenant's writes | Others' writes | Queries | Three copies |
|---|---|---|---|---|---|---|---|
| 12, a core each | f16fad78 | 31% | 20 | 7.7 × 63 | 10.8 × 40 | 12.9 × 39 | 3.1 s |
| | Without the table's last three changes | 27% | 0 | 5.6 × 7.2 | 3.6 × 5.6 | 4.4 × 5.8 | 8.0 s |
| | 6b09068b | 32% | 0 | 5.7 × 13.0 | 4.2 × 8.3 | 5.3 × 8.3 | 9.0 s |
| The same at 720,000 rows a second | 6b09068b | 52% | 0 | 4.2 × 26 | 3.8 × 14.5 | 7.8 × 16.5 | 8.2 s |
| The same at 1.1 M | 6b09068b | 71% | 7,000 | 57 × 67 | 3.4 × 23 | 279 × 61 | 10.7 s |
| 100 on 24 cores | f16fad78 | 31% | 6 | 3.3 × 95 | 9.8 × 7.1 | 13.2 × 12.5 | 22.2 s |
| | Without those three | 33% | 0 | 6.9 × 86 | 37 × 3.4 | 32 × 6.2 | 8.1 s |

The first calm on 12 nodes had a spike in it, which flatters its ratios: most of its seconds had p99s of 5 to 10 ms. The 100 nodes' baseline is of f16fad78's parent, which has the same product.
On 100 nodes the first two seconds of the return became worse than before, since the seats now moved three times as fast, and every returning node connected to every other within a second.

**The target of three times the calm is missed in every run, and the last three changes show no gain here.** On the four shared cores they took the worst second from 139 to 56 ms. But the host of 6b09068b's runs was at times short of CPU:
the virtual cores waited 39 s in all in the run at 32%, against under 4 s in the other runs of the table. Its run on 100 nodes waited 583 s, and was stopped by its time limit before it printed its figures.
Its timeline had no failure, and p99s of 0.8 to 1.4 s in the first two seconds of the return, which is worse again. That needs repeating.

At 71% busy, two zones would need more than all of their cores. Queries queued for up to 17 s, and the queue had not drained when the load ended. Those that were never sent are nearly all of the failures, and 12 writes failed.

The full two minutes, with 90 days stored, were run once on the four shared cores. No request failed, and three copies took 8.7 s. Its calm was disturbed, so its ratios mean nothing.

## With followers

All of the above returned the seats within 8 s, because `three_copies` needed them: the newest rows reached the third zone only through its seats.
CPU time for each second, and profiles of each phase, showed what that cost. On 24 nodes and four cores, the return took 1.7 times the CPU of the outage for those 8 s, and control's share was four times its usual.

| Option | Why, or why not |
|---|---|
| Count three copies in two zones | Operators rely on that word before they take the next node away. |
| Return the seats over 8 s, and let that pace the fetching | This was the first design, and 34141a14 has it. Moves, fetches, handshakes and clients all came in the same seconds. |
| **Send the returning node an uncounted copy of each write, and return the seats later** | The first ten seconds then have only the fetching. It costs a fourth copy of each write for half a minute, and `converged` comes after 47 s where it took 9. |

The node asks to *follow* one shard after another in its surveys. A coordinator appends a write before it looks for followers, and answers the survey after it has noted the request. So each write is either sent or in the answer, and one fetch closes the gap.
The follower's ack is thrown away, which leaves every rule of vouching as it was. Seats go back to one node after another, so nodes become ready one by one and clients return gradually too. Releases follow the seats, and lost their own pacing.

Status counts a follower by the short way that it uses for members: all say what they know, and each then looks whether it holds the union. Comparing one node's snapshot with another's would nearly always find a write in flight.

The profiles also showed a plain bug. After the first member had answered, all that the node had missed seemed to have one copy, so the whole zone fetched everything at once, as urgent.

These are single runs of the short form on 32 cores, in the same terms as the table above. The first two have followers and that fix, and are by 1ada7388. Both had profiling on in some nodes.

| Nodes | Busy | Failed | Largest tenant's writes | Others' writes | Queries | Three copies | Converged |
|---|---|---|---|---|---|---|---|
| 12 | 27% | 0 | 3.1 × 11.0 | 3.1 × 5.2 | 2.8 × 6.2 | 9.5 s | 47 s |
| 100 | 33% | 0 | 1.45 × 87 | 6.3 × 3.9 | 6.4 × 5.9 | 10.6 s | 46 s |
| 12 at 480,000 rows a second, 4db106db, on a starved host | 40% | 0 | 240 ms, below its calm of 1,808 | 58 ms, below 396 | 11.9 s, below 19 s | 16 s | 47 s |
| 100, the same | | | It did not end in 225 s, in which its cores waited 4,261 s for the host | | | | |

The benchmark also changed: it probed each returning node 100 times a second, and now backs off. On the four shared cores, followers and that alone took the small tenants' worst p99 from 266 to 86 ms.

In those two good runs, what remained was bursts. These changes came after them, and **their gains were not measured**, since the starved host spoiled that comparison.

| Worst seconds | Likely cause | Change |
|---|---|---|
| 12 nodes: the first 15 s, at about 15 ms | The store's CPU doubled, for the flush of every head. | Those flushes are spread over two minutes. |
| 100 nodes: 16 s after the cut, and 0 to 1 and 5 s after the return, at 18 to 56 ms | Status. Each change in who is there had every node survey all its partners at the same instant. | A shortage is remembered through good news, and the nodes are asked in up to 16 waves. |
| 100 nodes: the first 4 s of the return, at 19 to 29 ms | Every pair of partners met again, and each returning node connected to all. | First surveys are spread over 3 s. A node connects to all only once it has its seats. |
| The last stand-ins | Light seats moved at four times the mean pace. | A seat counts as much as its rate. |
| 100 nodes: the first 2 s of the cut, at 28 to 33 ms | A request that has failed over has 2,000 series that its router must learn, and that are spelled out on two hops. | None. At a real scrape interval it would last 15 to 30 s. |

**Overload.** Two zones cannot carry three zones' load at 70% busy, so something must queue. Six nodes with one core for each zone, on the busy machine, failed no request at d112ce07.
Their worst p99s were 12 times the calm for the largest tenant's writes, 4.6 for others', and 65 for queries, which waited 3.2 s. The run of 12 nodes that failed 7,000 was not repeated.
A follower's copies add to the survivors' load, and its clients now stay away longer. Letting it take clients early when the others are saturated has not been tried.

## A thousand nodes, and a long outage

`bench fleet partition` on 1,000 nodes, at 84b636b9, kept 32 cores busy for 294 s before the cluster was ready, and so ran out of time before the cut. 126 nodes on four cores converged 10 s after a cut of a minute.

400 nodes on four cores show a slow start too, and 0.6.0 took about 60 s there. Each node got all records with a heartbeat, and then asked for them all again every half second until control answered in time. Each time that it did not, the node asked three peers.
Reading them once took the start from 78 and over 80 s to 28 and 68 s, and control's CPU from 59 and over 44 s to 13 and 24 s. Nodes that hear nothing from control for 10 s also take themselves for cut off, and then connect to every other. That is not fixed.

At 73ed564e, 1,000 nodes were ready in 56 s. **The partition then overwhelmed the machine.** The default 40,000 rows and 100 queries a second kept about 20 of its 32 cores busy before the cut, and all of them after it.
The nodes' resident memory, with the binary counted in each, rose from 83 to 154 GB in 110 s. Nearly all were then gone, presumably for lack of memory. They had not ended the compaction that comes midway, so the zone never returned.

180 nodes on four cores, with the same load on each, collapse the same way, and so do those of 0.6.0. Up to 750 moves were under way at once, since a fleet with so little load on each node is not paced.
About a sixth of a survivor's CPU then went to reading routes: two reads a second, each of which timed out at control and then asked three peers. Another 6% went to dials. The cut-off zone used an eighth of the machine while it served nobody.

Two changes were tried together: doubling the pause between reads of routes with each that is still under way, and keeping a router's first sightings of series in a small set. The 180 nodes collapsed as before, so both were left out.
The next thing to try is to pace a zone's stand-ins by how long moves take, and not by the rate of rows.

In `bench recover zone-return --uncapped` on four shared cores, a zone of 8 among 24 nodes missed 120 million rows and fetched 982 MB. It converged after 48 s, and the proof by wiping passed. Four hours at the fleet's load would be 2.6 billion rows, which has not been run.

## Relays and shards of a large tenant

A tenant was cut into pieces of 0.3 of the mean node's load, so its shards, and the calls of its queries, grew with the fleet. The pieces now grow with the square root of the fleet's size
above 50 nodes. In the planner's model of a tenant with a third of the load, 399 nodes give it 77 shards, where they gave about 197, and rates stay within 15% of even. On 99 nodes it has 43.
Larger pieces everywhere were rejected: a stand-in for a piece of 0.85 nearly doubles its node's load, and small fleets have few shards anyway. Pieces that exist are not joined, since a join could undo
the halving of a piece that fitted nowhere, over and over. [On 408 nodes](fleet-on-many-machines.md#cpu-for-a-row) a row still cost 2.3 times the CPU. Wide queries were timed there only with the larger pieces.

Each zone now has a relay for every six shards, where the whole fleet had one for every 24. Requests go direct from 64 rows for each shard, not 512. Both numbers come from estimates, not from a sweep: a relay costs about 3 µs a row, and a write about 250 µs.

Relaying a tenant from six shards on was a mistake: the small requests of a middling one waited 78 ms at the p99, where 0.6.0 took 4.8. It begins at 24 again, which has not been timed.

A query of one shard now makes two calls, not four. Having relays pass rows on undecoded was not built: in the fleet's profiles, that decoding and all spelling for coordinators were about 2% of the CPU.

On 24 nodes, the smaller spans and the direct requests cured [a large new tenant's 503s](bugs/large-new-tenant.md).
