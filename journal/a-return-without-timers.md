# A zone's return, with no timer and no lapse

## The problem

On [408 nodes](zone-0.9.md), 0.8.0's last node had its bytes 26 s after a zone's return, and status never said `three_copies`. With the first fixes of 0.9.0 and hosts that withheld little CPU, the bytes had no tail:
half of the nodes had them after 2.2 s, and the last after 3.2. But three copies still came only after 29 s, and the machines were idle. So the time went to waiting.

But for those of 408 nodes, the figures below are from a machine that others were using. Its real runs had their data in memory. Their builds were patched to pace seats fully at a light load, as a busy fleet does, and to log why each status said no.

## What was found

| What held three copies back | How it showed | Change | Its gain by itself |
|---|---|---|---|
| A follower stopped when control found it slow, and an evicted one never began. | Among 30 nodes, 19 shards lapsed three seconds after a limping node was found slow. | A slow node follows. An evicted one does so only while the shard has no member in its zone. | Not measured alone. Its shards had waited for their seats, 12 to 47 s after the return. |
| A member dropped a follower that it could not reach, and did not tell it. | After a second cut, shards stayed short until the follower's next survey. | It is kept as a member is: its link stops, and announces the gap once it is back. That deletes [the grace of ten seconds](a-slow-return.md#a-follower-was-dropped-and-not-told). | In a story with surveys ten minutes apart, 7 minutes became under 8 s. |
| Each survey replaced all that its asker followed, and the follower added shards one answer at a time. An older survey could overtake a newer. | Among 60 nodes, one to three shards of 514 lacked a single write for up to nine seconds. Members logged sets that shrank. | The first survey at the new records asks for all shards. A survey ends following only of the shards whose current record it names. | In a story, a survey from the cut no longer costs a copy. No later real run had such a shard. |
| A survey that hung was given up only if the partner was already failing. One that failed was retried after up to 15 s. | In a story, an idle follower began 12 s late. | Any survey is given up when following begins, and one of a followed shard is retried within a second. | 12.8 s became under 6. |
| The returning zone's watchers still reported the probes that had failed in the cut. | On 408 nodes, five healthy survivors were unreachable from 4 to 10 s, and 58 stand-ins were moved off them. | Control takes no silence from a watcher in its first five seconds back. A watcher calls all its silent nodes once one of them answers. | Only the judge's test shows it. |
| An evicted node turned from slow to unreachable in the first seconds of the cut, and kept that verdict until it was let back. | In a story, its copies did not count after the return. | It is slow again once control misses it too. | Only the judge's test shows it. |
| Status repeated a shortage for 15 s, unless a follower ended that by the short way. A shard with two stand-ins has no short way. | In the simulator, one evicted survivor made it 16.7 s instead of 3.1. | Such a shortage is not remembered, and a second look never uses memory. | In a story, 15.2 s became under 6. |
| Each look counted the writes saved by then, and beside a follower some are always on their way. Second looks also passed over any shard with a stand-in. | On 408 nodes, every status from 12 to 27 s caught five to eight shards. | See below. | The story with two stand-ins fails without it. |

### Counting the same writes twice

`three_copies` is a promise about the rows that were saved before the question. A member now lists the writes that it finds short, if they are few. Status intersects those lists from look to look, as a
node that has lost its disk already did, and a shard has three copies once nothing is left. What one look has found in order stays so, even if the shard's record changes before the next.

| Option | Verdict |
|---|---|
| Extend the short way to two stand-ins | The older rows are then on the evicted node, which takes no part in it. It would also not help a seat in motion. |
| Have each member ask the follower again | It needs no new field, but a new epoch in between loses the first answer, and seats move all the time. |
| Count a write that is in flight to a follower | It may never arrive. |
| **Intersect the looks** | Chosen. One rule covers followers, moves, splits and late rows, and every copy that it counts has been seen. |

A lasting shortage beside a follower costs two more looks at those shards. They are left out if a quarter of all shards are short, as in the first seconds of a return.

### Reading back

The first fixes made a stand-in wait until the members have [read their copies back](reading-back.md). For an open day that is a pass over the whole log, and the seats return one by one for 35 s.
On 408 nodes that was 15% of the survivors' CPU, with 9% of their time waiting for the disk. On six dense nodes commits took four times as long.

Remembering which segments had just been read would have made the evidence older. Instead a pass now earns a rest of fifty times its length, up to 45 s, and the shards that come meanwhile share the next.
The evidence is the same, and only the deletion waits. In a story whose pass takes a second, six passes became at most three. [On 408 nodes](#on-408-nodes) the wait for the disk fell from 9% to 2%.

The other costs of those fixes do not show at 408 nodes. Each node stores the whole roster with every change of its records, but all of that storing was under 1% of its CPU while the seats returned. Witnesses are chosen only at a start, and while control takes no counts.

## Results

The two builds took turns on two cores, with one seed for each pair. Before is 121ba1b4. No request failed in any run.

```sh
stemma bench fleet zone-cut --nodes 30 --limping 3 --series 30000 --tenants 300 --live 4000 --queries 10 --hold 32s --days 5 --calm 4s --sticky --before 2
```

| Seconds from the return | Before | After |
|---|---|---|
| Half of the receivers | 2.0; 1.5; 1.9 | 1.3; 1.3; 1.3 |
| 90% | 2.1; 1.8; 2.1 | 1.3; 1.4; 1.4 |
| The last | 10.0; 1.8; 4.3 | 2.0; 1.7; 2.2 |
| `three_copies` for good | 9.9; 3.7; 10.3, after a lapse | 2.7; 4.0; 3.8 |
| Other tenants' write p99 in the return's worst ten seconds, and in the calm, ms | 182, 58; 483, 106; 343, 132 | 428, 133; 232, 59; 201, 98 |

Status is asked again only a second after its last answer, so it shows three copies up to two seconds late. These single runs had eight cores, 90 days, a cut of 40 s, and 20,000 or 30,000 rows a second:

| Nodes, and those that limp | Build | `three_copies` first, s | For good, s |
|---|---|---|---|
| 60, 5 | Before | 4.3 | 14 |
| 60, 5 | With the changes to following and to status | 3.5 | 3.5 |
| 90, 9 | With those to watchers and reading back too | 5.5 | 5.5 |
| 72, 6 | With all | 3.0 | 3.0 |

In the last, half of the receivers had finished after 1.5 s, 90% after 1.6, and the last after 2.1. Control found limping nodes slow at times, but evicted none, so evictions were tried only in the simulator.

### On 408 nodes

Each column is one return, on machines of their own. The second and third are of dd8e1865, and in the third seven machines were stopped for 57% of the time.

| | The first fixes of 0.9.0 | With these changes | And limping |
|---|---|---|---|
| Half, 90% and the last have 90% of their bytes, s | 2.2; 2.2; 3.2 | 2.0; 2.0; 3.0 | 2.0; 3.0; 7.0 |
| `three_copies`, s | 29 | 4.1 | 7.0 |
| Lapses while the seats return | None after that | None | None |
| Survivors' time computing, and waiting for the disk, from 12 to 25 s | 55%; 9% | 42%; 2% | 47%; 2% |
| Other tenants' write p99 then, and in the calm, ms | 58; 16 | 59; 59 | 180; 90 |

The last receiver of the third run did not limp itself, and was not traced.

A minute after each return, control changed thousands of shelves at once, and in the second run three statuses then said no:

- **The first came as the shelves changed,** and its median report took 3 s. By reading, members remember what they have seen by the keys of each shelf, so all of them counted 89 days again at once. A holder that takes 3 s to answer counts as having no copy. That is not fixed in status.
- **The other two each caught a new member without one write,** for over five seconds after a move for balance. The first run had one such case too, and each came amid bulk copying.
  A node fetched each shard's day in one cycle at a time, so an urgent write waited for the bulk copy of the older rows, which has the least share of both disks. It is now asked for beside that.
  A test of the queue shows the wait and its end. **That it caused those lapses is an inference,** since the logs do not show it and the fleet has not run since.

## What stands in the way

The limit on 408 nodes is 1.2 s, and the aim was twice that.

- **About a second goes to connecting.** A dial from the time of the cut repeats its first packet once a second, and new calls wait for it. That holds for control, then for the partners, and for the status itself. Racing a second dial was not built.
- **A status that is asked at the return takes as long as the heal,** 2.7 to 5.5 s, since it waits for those connections and for brief repairs. Later ones took 0.2 to 1.3 s among 90 nodes, of which nine limped.
- **Clients feel the first two or three seconds.** With 60 to 90 processes on eight cores, the worst ten seconds had three to nine times the calm's p99. The profile is flat: surveys, calls and statuses, with no item over 7%.
- **A node that stalls for over a second misses the roll call,** unless control knows it to be slow, and its copies then do not count. One status in the calm of 90 nodes said no for that.
- **A status waits 10 s for a node that is cut off just after the roll call.**

## Wrong guesses

- The tail was taken for slow sources and receivers, whose work should be spread or repeated. On one machine with limping nodes, the last receiver was at most 0.8 s behind the 90% once no follower was dropped. So nothing was built for it, though one of 408 nodes was later 4 s behind.
- The 142 wants that sat still on 408 nodes looked like the ten seconds for which a node waits for its seat. They were the survivors that had been found unreachable.
- The benchmark timed the receivers by statuses, the first of which ends after most of them have finished. It now reads their metrics.
