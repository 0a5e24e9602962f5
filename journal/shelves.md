# Where shelves go

## The problem

[Keepers](keepers.md) let any node hold past days. Placement has to turn that into a fast rebuild, which wants many small shelves with many different
partners, without making it likely that four dead machines include a set, and without copying for ever. A study on paper had settled on
250 shelves and 72 sets for each of 400 nodes. It assumed that control knows every size, and keeps a list of sets.

Unless a section says otherwise, the figures are from `go test ./internal/control/shelving -v`. That runs the real planner on made-up tenants, one of which has
a third of the bytes, and finishes each plan's copies at once. A rebuild's speed is what the plan allows, in units of one disk's, with a third of each disk
left to requests. It leaves out noticing, seeks, files and the network. The limit is 88 at 400 nodes, and 13.3 at 60 if the wiped node helps.

| 400 nodes | Target | Planned |
|---|---|---|
| A rebuild, for nine nodes | 55, aim 75 | 73 to 76 from evenly seated shards; 66 to 83 from a new cluster |
| With one partner at a twentieth of its speed | 35, aim 45 | 43 at worst |
| Four nodes destroyed together lose something | 0.5% | 0.48% |
| Bytes moved to grow by a quarter ÷ the least | 1.1 | 0.96, since the new nodes stop 5% short. A rebuild is then at 63 to 69. |
| Bytes moved to reach the layout from a10462f's | | 0.56 of all copies |
| One plan | | 80 ms |

## Sets are not recorded

A stored list of sets would have to be mended at every loss, drain and rebuild of control. So a set is whichever three nodes some shelf names, and the rules only
count them: make one while there are under 72 for each node, and merge when there are more. Restoring then needs no memory. A lost node's shelves still have
their other two keepers in common, and the empty disk takes each such family whole. Three lost disks were copied out and back for 5.8 disks' worth, and 9,600 sets ended as 9,615.

If no new disk comes, gathering the families costs another 1.4 disks for each lost one, so it waits for `--replace-after`.

## A repeated partner is worse than a large set

The first plan rebuilt at 59 to 69, although no set was over 1.2 times its share and the receivers alone allowed 85. The guess was uneven shelves. The cause was
the shards' own trios, drawn at random: each node had about four partners that were in two or three of its sets. Two sets that share a partner have three sources
between them, not four. Counting a set as that much larger, its *strain*, gave 80 for the median node and 66 for the slowest, with no other change.

Using strain to *start* a spread would never end in a cluster whose zones are very unequal, where repeats cannot be avoided. So bytes start it, and strain says where to stop.

## Coming to rest

| Found by | What went round | Fix |
|---|---|---|
| 3 of 500 random fleets with unequal zones and disks | One set that nothing could shrink kept spreading switched on. That trimmed other sets, and balance put the shelves back. | Spread only if a large set itself can shrink. Balance never makes one, so their excess falls with every plan. 2,000 fleets then came to rest. |
| Twelve real nodes, three minutes after a backfill | Splits, joins and moves every few seconds | See below. The pure tests could not see it, since their copies all have one size. |

On real nodes a shelf has no one size. A copy that has just arrived, or is not merged, can be much larger than the others, and taking the largest split shelves
that were later joined. Three changes went in together, so what each gains alone is not known:

- A shelf's size is its middle copy's, and one that is being copied is split only at twice the limit.
- Series inside a block are weighed by their own bytes. They had been counted as equal.
- Balance and joins wait until the cluster's bytes have been steady for 20 s.

Afterwards the same cluster still took a step about once a minute, four minutes after the backfill. Those that were traced followed real changes of size.

## A backfill outran the planner

The rule was that a shelf moves by choice only when its keepers have caught up. On 405 real nodes the largest tenant was backfilled before it had been spread. Its shelf was
cut into 8,000 pieces, which all stayed on the first three keepers, because those never caught up. Nobody would have taken them anyway: a lagging keeper counted as a rebuild, although the members had
every row. The pure tests missed it by finishing every copy before the next plan.

A grossly large set now waits for nothing, and members' copies count. In a test on 150 nodes where no keeper ever catches up, the fullest is to keep 1.7 times the mean.

## Weighing

| Option | |
|---|---|
| Count only what keepers hold | A new cluster's largest tenant starts on one shelf. Three nodes would fetch a third of the cluster's first day, and then pass it on. |
| **Count open days and rows that await hand-over too** | Chosen. Shelves are cut and placed on the first day, while a move copies nothing. |
| Find cuts from parts' footers, as for shards | A small node's parts have one block each, so 90 days of footers say nothing about where the keys lie. |
| **Read the series of three parts among those with the same keys** | Chosen, where blocks are too few. A shard's days are taken to lie alike. A tenant that has left is missed until its shelf has parts of its own. |

A report is sent only when some shelf has changed by a sixteenth.

## How small a shelf may be

Sixty nodes with 25 MB each:

| Least size at which a shelf splits | Shelves on a node | A day's part | Planned rebuild |
|---|---|---|---|
| 256 KiB | 87 | 3 kB | 11.7 to 12.8 |
| **1 MiB** | 44 | 6 kB | 11.4 to 12.6 |

The plan hardly suffers, and a disk writes several times the size of so small a file.

Blocks are the other limit. They are fetched whole, 64 KiB each, and a part was trimmed only of blocks that were wholly dead. Twelve nodes whose shelves had 34 MB
each held 36 to 86 MB. A part is now also trimmed if its edges cut a quarter of its blocks, and a small part of a finished day is cut at its shelves' edges.

## A home

A *home* is a member of the shard that is always one of the shelf's keepers. Commit 48f482a has it. The queries are from `stemma bench recover old-queries --size 0.3`, 18 nodes on
one 8-core machine, **one run each**, so differences of a tenth mean little.

| | Without | With |
|---|---|---|
| All days, for a small, a middling and the largest tenant | 8.7, 8.7 and 52 ms | 7.9, 8.6 and 49 ms |
| Seven days | 3.6, 3.6 and 9.3 ms | 3.1, 3.4 and 7.4 ms |
| One old hour | 2.7, 2.6 and 4.2 ms | 2.6, 2.4 and 3.4 ms |
| Planned at 400 nodes: copied to reach the layout | 0.57 | 0.51 |
| Planned at 400 nodes: a rebuild | 73 to 77 | 75 to 77 for five nodes of nine, and 7 for the other four |

The home lost. It gains up to a fifth on short queries of the largest tenant. But every move of a seat for its rate would again drag 90 days behind it, which is the harm that
shelves were to end. The sevens were not traced. Probably those homes had no room left in their sets for a large seat's shelves, which a better planner could mend.

Spreading by day instead of by key was not built: a shelf's record has no days, so placement alone cannot express it. On paper both rebuild alike, and by day a small tenant's
90 days are read from 11 nodes, not 2. Nor were the wait for late rows, or keeping yesterday on the members, measured here.

## Seats

A wiped node used to refill its own seats. Their two open days are a 45th of its bytes, and on one disk that alone caps a rebuild at 30. It now keeps its largest seat and
up to a receiver's share. The rest are dealt first, and whoever takes one gets fewer shelves. The first test of this found that balance gave nine seats straight back.

Seats no longer balance bytes. Two of the mechanisms in [Placement](placement.md) were then tried without:

| Without | Result |
|---|---|
| Episodes, which needed a clock and three thresholds | Removed. "While any node is over 15%, fix all that are over 11%" needs no memory, and ripples still move nothing. |
| Trades | Kept. The furthest of 24 nodes was 22% from the mean rate without them, and 11% with. |

When the largest tenant sends twenty times its rate, 0.56% of all bytes move, there and back, if 2 of 90 days are open. It was 16 to 38%.

## The risk, beside that of 0.2.0

These are estimates for 400 nodes of 5 TB, which add up first-order rates over all trios of nodes that share rows. They assume that a tenth of the disks gain a bad block each year.

| In a year, if 4% of disks are lost | 0.2.0 | Now |
|---|---|---|
| Trios that hold rows | 3,200 | 12,800 |
| A silent node is waited for | 6 h | 15 min, or a minute once a second one is away |
| Its copy takes, as planned | 9 h | 7 min |
| Rot is found within | 7 days | 2 days, allowing for a scrub that is late |
| Chance that a trio is lost | 1.8 in a million | 0.003 in a million |
| Chance that a block is lost, because the last copy has rotted | 2.1 in a million | 0.015 in a million |
| Chance of either, if instead one bit in 10¹⁵ is unreadable | 90 in a million | 2.1 in a million |

Machines destroyed together became likelier to take some rows: the chance rose from 0.12% to 0.49% for four random nodes, from 1.7% to 6.6% for eight, and from 29% to 75% for twenty. The mean loss did not change.
