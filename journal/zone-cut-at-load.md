# Serving through the loss of a zone

## The problem

When a zone of 414 nodes was cut off, [13% of the largest tenant's writes failed](zone-outage.md#on-414-nodes) in the worst ten seconds, and the others waited 15 to 30 times as long as usual.
The benchmark for it took seven minutes. This short form takes a minute and a half, and shows the same miss:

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

## What is left

- On 12 nodes the worst seconds are now the arrival of the lost zone's clients and the first stand-ins, not the return. In both, a node learns many series at once.
- A move costs roughly 25 ms of CPU over all nodes, in surveys, heartbeats and stored records, with no large part. Where nodes share cores, one cannot give way to another's requests. That is the likely cause on 100 nodes.
- A stand-in could drop its unflushed rows, where it now flushes them first.
- `bench rules` is not cured: one run on the shared cores missed 2.4% of its evaluations through a lost zone. From the code, a seat's return moves its groups to the other two members, and four seconds later moves some again.

## Three copies and the seats

`three_copies` needs every row in three zones, and the newest rows reach the third only once it has its seats. There were three ways to have it soon.

| Option | Why, or why not |
|---|---|
| Return the seats over minutes, and send the returning node an uncounted fourth copy meanwhile | The node must still be sent every series once, which is most of what a seat costs. Status would also have to excuse writes in flight to a node that is no member. Not built. |
| Count three copies in two zones | Operators rely on that word before they take the next node away. |
| **Return the seats over 8 s, and let that pace the fetching** | One clock spreads the moves, the flushes and the copying, and each shard is fetched once. It costs a small cluster 5 s: it had three copies after 3 s, and now has them after 8. |

A small, busy cluster now also takes up to 15 s longer to seat the stand-ins for one lost node, since that node has a large share of all seats.

## Relays and shards of a large tenant

A tenant was cut into pieces of 0.3 of the mean node's load, so its shards, and the calls of its queries, grew with the fleet. The pieces now grow with the square root of the fleet's size
above 50 nodes. In the planner's model of a tenant with a third of the load, 399 nodes give it 77 shards, where they gave about 197, and rates stay within 15% of even. On 99 nodes it has 43.
Larger pieces everywhere were rejected: a stand-in for a piece of 0.85 nearly doubles its node's load, and small fleets have few shards anyway. Pieces that exist are not joined, since a join could undo
the halving of a piece that fitted nowhere, over and over. **The CPU for a row on 400 nodes, and wide queries there, have not been measured.**

Each zone now has a relay for every six shards, where the whole fleet had one for every 24. Requests go direct from 64 rows for each shard, not 512. Both numbers come from estimates, not from a sweep: a relay costs about 3 µs a row, and a write about 250 µs.

That is what cured [a large new tenant's 503s](bugs/large-new-tenant.md).
