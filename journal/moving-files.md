# Moving files, and readers without a lock

## The problem

In release 0.6.0 a wiped node with 8,400 small parts refilled at 28% of a plain copy's rate, and 18 MB that a node had missed in 2,160 cells took 0.8 s.
The goals were 60% and half of that time. Offers, sizes and snapshots also walked parts, and decoded claims, under the lock that commits need.

**This work met neither goal;** [what came next](brief-repairs.md) has later figures. On 32 idle cores `parts` took 0.97, 0.95 and 1.02 s, which is 41% of a plain copy's rate, before [the last change](#what-limits-it-now).
`cells` took 0.48 and 0.62 s, under a profiler. Queries, offers and sizes now choose their parts with no lock.

The final code, 80c7110a, had one run, on a disturbed host: its virtual cores waited 410 s for the 2,334 s that they ran, and the calm p99s were 24 to 45 ms. It ran out of time before `cells`, and needs repeating.

| Case | Heals, s | Beside it |
|---|---|---|
| `parts`, size 0.34 | 0.95, 2.08 | A plain copy took 0.47 s, so 49% and 22% |
| The same with TLS | 2.12 | A plain copy took 0.59 s, so 28% |
| The reference heal | 0.63, 0.59 | Release 0.6.0 took 0.63 and 0.54 s, in turn with them |

## The roofline

| | `parts`, size 0.34 | `cells`, size 0.4 |
|---|---|---|
| Bytes | 807 MB in 8,400 parts | 18 MB in 2,160 cells |
| A plain copy on the same cores and disk | 0.34 to 0.40 s | 0.02 s |
| What the goal leaves | About 0.63 s | 0.35 to 0.40 s |
| Before the first batch can end: the process starts, reads its disk, registers, surveys and gets offers | 0.11 to 0.21 s | About 0.28 s |
| The receiver's CPU that no design avoids: one copy out of the socket, and one checksum | About 0.35 s, on four cores | Next to none |

So the disk was never the limit. In `parts` it has about one 1 MiB write at a time to do. Both heals are bound by CPU for each part or cell, and by waiting for a processor.

## What each change gained

`perf record -g` sampled all three nodes, the kernel included, and only the samples inside heals were kept. The nodes and the load shared four cores of a busy machine, with 300 writes and 150 queries a second.
Times from there mean little, so the table has CPU-milliseconds for one heal, in the functions that each change touched. Those of the sources are for both together.

| Change | Where | Before | After |
|---|---|---|---|
| Fetched parts are written with direct I/O, from 16 buffers in huge pages | `parts`, receiver | 742 | 201 |
| A want that is offered as whole parts, with nothing else in them, needs no plan | `parts`, receiver | 197 | 28 |
| Unions of extents and of time bounds touch only what changes, and short chains are stored without decoding the catalog | `parts`, the receiver's commits | 411 | 232 |
| | `cells`, the same | 154 | 84 |
| Parts are supplied as they are stored, by `sendfile`, under one lease for a call | `parts`, sources | 943 | 748 |
| A day's view has its parts sorted by key | `parts`, the sources' `SizeOn` | 148 | 62 |
| A survey lists the busy streams once for a shard, and not once for each day that differs | `cells`, sources | 199 | Under 14 |
| | `cells`, receiver | 81 | 25 |
| A start does not wait for a checkpoint that the last process had put off | `cells`, before the node serves | 63 | 18 |
| Offers are packed by hand, and not as CBOR | `parts`, receiver | 155 | 101, on the other machine |
| Status waits up to 150 ms for a repair that is under way, before it counts | `parts`, receiver | 229 | 203, on the other machine |

All but the last two took the receiver in `parts` from 2,940 to 1,880, and the sources from 2,940 to 2,230. Adding up the days' known side by side at a start,
asking for the newest day first, and letting fetches go before the keeper's chores were not measured by themselves.

`sendfile` gained less than was hoped. The kernel handles each 4 KiB page by itself, and it does so twice here. A hung disk must not hold a connection, so the bytes are first
sent to `/dev/null` under the time limit and the budget, which waits for their pages and copies none. That costs 144 of the 748. On loopback the receiver's copy also became dearer, from 120 to 168, probably because the bytes are no longer in a cache.

## What limits it now

One cluster on 32 idle cores healed 30 times, with ten settings in turn (`bench recover parts --pooled --node-cores 4 --size 0.34`). A plain copy took 0.40 s.

| Setting | Heals, s |
|---|---|
| As it then was | 0.97, 0.95, 1.02 |
| Without direct I/O | 1.17, 1.22, 1.19 |
| No node [gives way](giving-way.md) to requests | 0.81, 0.77, 0.86 |
| That, with twice the batches and 8 MiB at the disk | 0.72, 0.73, 0.88 |
| Twice the batches | 0.98, 1.05, 1.00 |
| Twice the batches, and 8 MiB at the disk | 0.90, 0.99, 1.08 |
| 8 MiB at the disk | 0.95, 1.05, 1.33 |
| 160 jobs in a batch, and twice the calls for offers | 1.07, 0.89, 1.13 |
| That, with twice the batches and 6 MiB at the disk | 1.16, 1.00, 1.11 |
| Four times the batches, and 16 MiB at the disk | 1.16, 1.02, 1.14 |

The receiver's tasks spent 3 s in all giving way, and 9 to 11 s with twice the batches: more tasks only queue. So none of the wider settings was kept.
A wiped node has no clients, though, and its commits are third copies. It now gives way only if a tenant's request has reached it in the last 100 ms. The sources always give way.

## Readers without a lock

Each day publishes an immutable view of its parts and heads. A reader adds one to each part's count of pins, and then checks that the part is still listed. Whoever takes a part
out of the index clears that flag first, and then looks at the count. One of the two must see the other, so the file is either kept or chosen again from a later view.

| Option | Outcome |
|---|---|
| One count for a whole view | Rejected. A long query of one shard would keep every merged part of the day on the disk. |
| **An atomic count for each file** | Chosen. |
| Publishing known and held too | Built later. Commits put off that set algebra, so each reader adds the ids of the heads on its own keys. One that needs their time bounds still takes the lock, since publishing those would cost each commit a copy. No gain was measured by itself. |

Claims are decoded, folded and encoded under a lock of the day's own. A merge no longer has all of the day's parts added up again, since it takes nothing away.
A release is planned from a copy of the day, and the comparison with a listing of the bucket takes the lock for one name at a time. After damage, only the parts on the damaged keys are added up again,
though finding them, like taking any part out of a day, still passes over the day's list under the lock.

## What failed, and wrong guesses

- **Sending every small part with its footer** fetched a third more bytes for tiny parts, [as it had before](heal-stream.md#what-went-wrong), and a story caught it. Under 32 KiB the source reads the block table, but not the claim, and sends only the blocks.
- **Direct I/O for a pack of tiny parts** spent 23 ms on zeroing huge pages for 300 kB files. Those go through the page cache.
- **What a member learns from keepers** was blamed for large offers, because such writes get the whole day as their bounds. Those bounds are in fact the smallest. The edit only cost 39 ms at the wrong moment.

## What is left

1. Both holders make an offer for every cell, and one is thrown away. Asking one would halve that, but a source that has room could no longer take over another's jobs without asking again.
2. Time bounds are two fifths of the decoding of offers, and a node that has caught up has them already. Using its own was not tried, since a part may bring writes that it does not know.
3. A returning node needs about 0.16 s to serve in `cells`, of which the packages' initialisation is 0.02, and 0.1 s more for its first offers, while its sources decode their claims.
4. In the reference heal the source's flush is still the long pole. On four busy cores, the label file took 0.48 s of a first flush's 1.2 s, so it is now written beside the parts.
