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
| Log or flush? | Ship at once, measure for 0.3 s, and turn to a flush if that would end sooner. | A node that has just started has no earlier measurement. |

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

## What went wrong

- **The first measure of speed counted the bytes that the source had read.** That was meant to keep the compressing of labels from looking like a slow link. It made a slow link look five times as fast, and the heal took twice as long as before.
- **A node whose reads failed was shipped the same log a hundred times in 20 s.** Each copy counted until its replay failed, and was then kept as unread, so status said `three_copies`. Such a node is now sent parts.
- **Each adopted segment kept a dictionary of its series** for as long as the log is kept. A flapping link would have filled the memory with them. They are now freed after the replay, and a later read by id finds its labels in the file.
- **Shipped records raised the node's count of commits** past its own last writes, so a start that had lost only those would not have been found behind. They now count only as edits of the index.
- The study expected flushing in pieces to go. A slow receiver still needs a flush, and nothing showed that it does as well without the pieces.
