# Shipping the log in place of a flush

## The problem

A dense node has 7.5 million series. It took 7 s to heal 300 M missed rows, where a plain copy takes 0.4 s, because its sources first [flushed every series](dense-heals.md).
[On 408 nodes](where-the-time-goes.md) the same cost made a zone's return wait for a timer, and made each moved seat dear to a node that was already swamped.

## The roofline

These are from the study of dense nodes, for 40 rows a series.

| Way to a third copy | µs a series | Bytes a series | At full size |
|---|---|---|---|
| A flush | 1.4, and about 3 under load | 66 | 7 to 11 s |
| A flush that shares one dictionary of labels | 0.6 to 0.7 | 47 | 3.5 to 5 s |
| A head's image | 0.05 | 259 | 1 to 2 s, but a layout in memory becomes a format |
| **Log records** | Only copying | 244, and 113 for each record | 2 GB: 1 to 2 s at 1 to 2 GB/s, and 13 s at 150 MB/s |

## The design

The source sends its records as they lie, with its own refs. The receiver writes them into a segment of its own, and counts them as a start counts its log before the replay.

| Question | Choice | What lost |
|---|---|---|
| How do earlier definitions travel? | As records that are no write, in version 3 of the log. Records that define series stay compressed on the disk. | Folding them into the first wanted write needs no new format. But that record would have hundreds of MB, and one bad byte in it would lose a write too. |
| How is a slice committed? | The index lists the segment with a length, and an edit raises that after each fsync. The same edit adds the writes to known. | The prototype adopted whole files. A file for each slice would repeat the labels. |
| How does the receiver ask? | For a range of offsets, with its wants and the segment's salt. The source picks the records again for each. | The prototype sent the places of records. A wrong place then looks like damage to the source, and a wiped source's segment of the same number gives other series for the same refs. |
| Who verifies? | The source, which thereby finds its own damage. The frame's checksum covers the way. | Leaving it to the receiver, as for blocks, saves little, and needs a second call to report damage. |
| When may an adopted segment go? | When no head names it. | Own segments go by their numbers. An adopted one has a higher number than the active one, so it would have stayed until that ended, and hurrying it would have flushed every new head. |
| Purged rows | The source lists the tenants that a parcel defines. The receiver refuses the parcel if a purge reaches one of them on that day, and the cell comes another way. | Filtering rows means decoding them. Leaving them to the eraser misses the labels of a tenant that has no wanted row. |
| Tombstones | Commit numbers are set aside at the start. A commit leaves out what a tombstone has buried since, as a start would. | Numbering each parcel waits for the node's own fsync once a megabyte. |
| Log or flush? | Ship at once, measure for 0.4 s, and turn to a flush if that would end sooner. | A node that has just started has no earlier measurement. |

A write of which only some keys are wanted, as after a split, is not shipped. Reading by id and flushing in pieces stay for that, for a few rows, for slow receivers and for cluster version 7.

At version 8, peers no longer cut and flush their heads when a partner falls silent. A node that returns after the log has gone therefore fetches the whole of the flush in which its outage began.
In one test that was 6.3 MB in place of 0.59. Cutting some minutes later would not help, since the head has both kinds of row by then.

## What it gained

These are single runs of `stemma bench heal --dense` at a quarter of its size: 1.875 M series, 94,000 rows a second and two cores a node. The machine had a load of 50 to 80 on 32 cores, so trust bytes and CPU-seconds most.

| Case | Build | Three copies, s | MB | Each source's CPU-s, clients included | Warm, s |
|---|---|---|---|---|---|
| A kill, and 75 M missed rows | f018b79c | 4.07, and 2.66† | 147 | 6.2, 4.4† | 12.3, 10.2† |
| | **Shipping** | **1.13, 1.11, 0.99** | 628 | 1.3, 1.2, 1.3 | 17.7, 18.9, 17.9 |
| A kill, and 20 s away | f018b79c | 1.82 | 49 | 2.1 | 7.2 |
| | **Shipping** | **0.50** | 24 | 0.5 | 8.8 |
| A wipe of 96 M rows | f018b79c | 5.66 | 235 | 7.6 | 29.4 |
| | **Shipping** | **1.10†** | 665 | 1.5† | 16.5† |

† The machine's load was under 20.

The node is cold for longer, as the study found. It has to decode what it used to get as parts: in one profile the replay was 11.8 of its 21 CPU-seconds in the first 16 s.

At an eighth of the size, both sources were wiped 0.04 s after status said `three_copies`, and the receiver was killed with them. All 42.7 M rows came back.

| Change | By itself |
|---|---|
| Shipping, with three calls under way for each batch | 4.1 s to 1.13 s. The largest cell had 35% of the bytes, and ended 0.12 s after all others. |
| Compressing the records that define series | 804 MB read became 628 MB sent. After an outage of 20 s the log was smaller than the parts: 24 MB against 49. |
| Up to twelve calls for a large batch, and joining runs of ids before they are sorted | 1.11 and 0.99 s, which is within the noise. The offers took 30 ms in place of 75. |
| One job for each of a source's segments | 1.46 s to 0.75, 0.85 and 0.79 s, for 99 M rows of one cell that its sources had not yet flushed. f018b79c took 1.07 s, and fetched 131 MB in place of 720. |
| Measuring the receiver by the bytes on the wire, and planning again what has not started | 8.6 s to 4.5 s on a link of 19 MB/s, at an eighth of the size. f018b79c took 4.1 s, so finding out costs 0.4 s. |

Planning again when a want gains a holder was not measured by itself. Nor was the rule that two sources share parts only if that leaves no sliver of every series.

## A zone's return

At version 8 a node that is back follows all its shards as soon as their members have answered, and surveys them without a pause. The sources' background budgets set the pace.
Only the survivors still spread their first surveys, since nothing waits for those. In the simulator, with six nodes, the last shard was asked for 0 to 0.4 s after the first, where the timer took 5 s.
Three copies came 1.6 to 2.3 s after the return. Up to 2 s of that passed before the first request, and was not shortened further. None of this was timed on real processes.

A former holder used to flush its heads in order to delete the parts. It now drops a head that the members hold whole, under the same tombstone.
A source that has supplied nothing yet counts as being as fast as the others together, so that it can overtake a slow one. In a large fleet most sources have one shard for a receiver, and so had no record.

## At full size

These are single runs of `stemma bench heal --dense --node-cores 4 --window 6s --after 0s --admit serving --requests 300`, on 32 idle cores and one disk that writes 2.0 GB/s.
So the kill's 2.5 GB need 1.2 s, and the start and status 0.3 s more. Runs marked * had another benchmark beside them. A plain copy of the 770 MB of missed parts took 0.36 to 1.5 s from run to run, so small differences mean nothing.

| Build | Case | Three copies, s | Write p99, and the calm's, ms | Query p99, and the calm's, ms |
|---|---|---|---|---|
| 57143052 | Kill* | 3.58 | 12.3, 5.7 | 9.1, 5.7 |
| With direct writes | Kill* | 4.22 | 73, 5.8 | 8.4, 5.9 |
| | A minute* | 2.58 | 41, 7.1 | 30, 7.0 |
| | Disks of 150 MB/s*; links of 150 MB/s* | 18.2; 10.4 | 13.9, 4.8; 91, 4.1 | 6.9, 4.8; 20, 4.5 |
| | The reference heal* | 0.34 and 0.44 | 10.4, 4.5 | 6.3, 4.2 |
| With those and the changes below | Kill | 4.89 | 79, 4.3 | 17, 4.7 |
| | A minute | **0.71** | 10.6, 4.6 | 11.6, 5.6 |
| | Pause*; wipe* | 3.79; 5.58 | 262, 4.3; 170, 4.3 | 47, 5.0; 15, 5.1 |
| | Disks of 150 MB/s*, beside f018b79c | 18.9, against 18.8 | 27, against 18 | 28, against 19 |
| **The changes alone, which stayed** | Kill | **3.14** | 9.9, 4.9 | 8.8, 6.3 |
| And the largest cell in halves | Kill | 3.53; 2.69* | 8.8, 5.7 | 7.4, 6.1 |
| | Pause*; wipe* | 3.64; 3.24 | 13.5, 11.6; 23, 8.3 | 10.3, 8.5; 17, 7.3 |
| | The reference heal* | 0.38 and 3.73 | 9.5 and 348, 5.5 | 6.5 and 39, 4.3 |

The heal of 2.69 s ended with the proof: both sources were wiped 0.1 s later, and a sample of 4 million rows came back. The reference heal of 3.73 s waited for its disk 95% of the time, probably behind that other run.
With capped disks, 4.6 s go to reading the node's own log before it asks for anything.

**The kill is not near its roofline.** The receiver keeps 3.2 to 3.5 of its four cores busy. By profiles at an eighth of the size, about half of that is live rows, whose series are all new to it. The page cache is most of the rest.
The sources' work is small. These changes were made together, and not timed apart:

| Found | Change |
|---|---|
| A shipment waits for six syncs, and 24 of them ran four at a time | Four run at each source. |
| Replay began after the repair's head start of 2 s, and labels were indexed throughout | Shipments keep the head start for up to 6 s, and a bypassed node indexes no head in it. |
| Fresh memory was a fifth of a source's work, and finding the tenants another fifth | The memory is pooled, and an unchanged tenant is skipped. |
| In three heals, one source did nothing for a whole cycle. Losing one race for a write is enough for that | That no longer counts as slow. |
| Two heals at an eighth turned to a flush, and took 4.9 and 9.4 s. Their first 0.3 s had gone to labels and syncs | The syncs are not timed, and nothing is concluded while the sources compute for over a third of a parcel's time. |

| Tried or considered | Outcome |
|---|---|
| Writing past the page cache, as parts are | Slower, and the writes' p99 rose eightfold. Removed. |
| Shipping the largest cell in halves, from both sources | It had ended a second after all others, but the halves ended no sooner, and brought their labels twice. Removed; 650adfe6 has it. |
| A flag for "the same step in time" | Not built. It would save about 3 of 8 bytes a row, but only because the benchmark's backlog sends ten rows of each series together. |
| Compressing rows for a slow receiver | Not built. It might let flushing in pieces go. That stays, since the capped heals depend on it. |

Four missed hours were run only at a sixteenth of the size, on a machine with a load of 100: 463 MB took 9.7 s, which says little.

## The heal that took 7 s

A second heal once took 7.3 s where the others took 2.1 to 2.8, and a traced one took 5.8 s. Its 1.2 GB of log had come after 1.9 s. The 0.5 GB of parts then took the rest, while the receiver waited.

The sources had flushed in the middle of the outage, so each part had older rows too. A source *sifts* a part whose wanted writes lie in under half of its time: it decodes the part, and encodes only those rows.
That was meant for a merged day. A dense node's flush has some 60 rows of each series, so sifting costs as much as the flush did and spares few bytes.
Times are known by the quarter of an hour, so it happened only when a quarter began late in the part and before the outage. That is why it was rare.

The full-size runs had no log of their batches. The cause was confirmed at a quarter of the size, by starting this command eight and a half minutes before a quarter of an hour:

```sh
stemma bench heal --dense --series 1875000 --live 62500 --writes 200 --queries 30 --requests 100 --before 34 --flush-first=false --missed 20m \
  --window 1s --after 0s --admit serving --check-rows 100000 --skip-proof --node-flag=--keep-log=15m --node-flag=--memory-bytes=4GiB --node-flag=--cores=4 --node-flag=--log-level=debug
```

A batch of 16 MB then took 0.5 to 1.3 s, where unsifted ones take 0.08 to 0.16 s, and the heal took 4.1 s. A part of many series is now sifted only if that leaves out 128 rows of each. With that, and `--before 24` to suit another time of day, such batches took 0.07 to 0.2 s and the heal 1.0 s.

The same logs showed that the largest cell's one task waited for its source only a quarter to a third of its time. It committed every 64 MiB, and now does so whenever it has doubled, or after a second. That was not timed apart.

## What went wrong

- **The first measure of speed counted the bytes that the source had read.** That was meant to keep the compressing of labels from looking like a slow link. It made a slow link look five times as fast, and the heal took twice as long as before.
- **A node whose reads failed was shipped the same log a hundred times in 20 s.** Each copy counted until its replay failed, and was then kept as unread, so status said `three_copies`. Such a node is now sent parts.
- **Each adopted segment kept a dictionary of its series** for as long as the log is kept. A flapping link would have filled the memory with them. They are now freed after the replay, and a later read by id finds its labels in the file.
- **Shipped records raised the node's count of commits** past its own last writes, so a start that had lost only those would not have been found behind. They now count only as edits of the index.
- The study expected flushing in pieces to go. A slow receiver still needs a flush, and nothing showed that it does as well without the pieces.
- **With no 7 s of spreading, a returned zone had three copies before every member had heard that it follows.** Its question to one member was still hanging from the time of the cut, so that member's new writes needed repairs for some seconds.
  `TestAZoneHasItsCopiesLongBeforeItsSeats` failed on 8 of 40 seeds. A node that begins to follow now gives such questions up, and 60 seeds pass.
