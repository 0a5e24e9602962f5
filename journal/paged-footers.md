# Footers and replay within the budget

## The problem

A node of 5 TB has 76 million blocks. An open part kept 88 bytes for each, and a scan copied them and added an estimate: 190 bytes a block,
or 15 GB, outside every budget. One look-up of metric names killed a node, and its hedge the other two.

A restart with a smaller budget was killed too. Replay bounded its heads, but a segment's decoder kept every series that the segment defined.

## Block tables

The released format has one checksum for the whole footer, and entries of varying length.

| Option | |
|---|---|
| A new format with a paged table | Not built. Every stored part would still need the old path. |
| Only a cache of whole footers | Not enough. A scan holds a reader of each of its parts, so the cache's bound would not hold, and each page of a wide scan would read gigabytes of footers again. |
| An outline, made when the footer is first verified | Chosen. It keeps the keys, times, place and a checksum of each 64 entries: 1.4 bytes a block, or about 110 MB for 5 TB. |

Merges, repair and `verify` open few parts at once, and still take whole footers, from the same cache.

Paging alone does not bound a scan, which listed every block before it read one. A page now ends where its list would pass a 64th of the
scans' memory, and takes at most 1,024 parts. A test fails without each limit.

The first version read the table of a small part twice, once for the outline and once for its section. Two tests that count reads caught it. Tables of up to
1,024 blocks now go into the cache when the footer is read.

## Replay

| Option | |
|---|---|
| Replay a range of keys at a time | Not built. Keys are too uneven to cut without another pass, and the segment could serve no wants afterwards. |
| Remember which write defines each series, and read its labels again | Chosen. It takes about a byte a series, and is used only once the decoder has outgrown its share. |

Heads also counted labels only once they had indexed them, and replay outran the indexer. It now indexes such writes itself. The two changes were
not measured apart. With 800,000 series in the log and a budget of 256 MiB, the peak fell from 529 MiB to 239. Leaving 32 MiB of the budget to the program's own
file, which the collector does not see, took it to 221.

## Merges

The replay test later peaked at 290 MiB on an 8-core machine, while twelve runs on another stayed between 210 and 233. Replay was the wrong suspect. It leaves 18 parts, and
the first merge comes about 10 s after a start, which on the second machine was after the test's measurement. Waiting for it gave 275 MiB on 8 cores and 406 on 32.
A heap profile showed about 15 MiB for each step of the merge, with a step on every core and no share of the budget.

The gate for processors now admits one step for each 24 MiB of a quarter of the budget, which covers flushes too. The peak through the merge is 233 to 236 MiB on 2, 8
and 32 cores, with at most 131 live; the rest is garbage up to the collector's limit, and the program's file. Smaller steps were not tried, since their sum would still grow
with the cores. The cost is slower merges on a node with under 96 MiB a core, and was not measured.

## An aged node

`stemma bench aged` at a hundredth of 5 TB, with 256 MiB, peaked at 411 MiB before these changes and at 228 after, one run each. The earlier build had reached 407 by the end of its
restart and scrub, so that run does not show what the outlines gain by themselves. [Earlier runs](earlier-runs.md#an-aged-node) has the present figures.

Memory is bounded, but time is not: with no label files yet written, a look-up reads every block of its tenant.
A flood of new series still took one node of three to 283 MiB resident with a budget of 256.
