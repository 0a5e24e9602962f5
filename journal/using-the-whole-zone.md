# Using the whole zone for a rebuild

## The problem

On 408 nodes a rebuild ran at 53 times one disk's speed, and two fifths of the zone took little part. A model of the planner showed two more faults. After a year, its sources
limited the median node's rebuild, and the worst node's far more. And a layout could come to rest with one huge set, whose keepers would be rebuilt at a speed of 7.

All figures here come from the real planner over model disks of 150 MB/s, with receivers at 75% and sources at 80%. None was measured on machines.
The *aged* fleet has 408 nodes of 5 TB, whose tenants have drifted for four quarters, and of which 16 were replaced. The *bound by sources* is the speed that a node's partners allow, if each shelf is split between its two in the best way.

## What each change gains

| Change | By itself |
|---|---|
| A deal counts only the seats that are being restored. Those that move by choice are paused anyway. | On 60 nodes, of which two fifths of the zone have paused seats, the speed goes from 8.7 to 14.3. |
| A large set that fits in no other may fill others to 1.4 times the fair size. | In a new fleet of 408, the worst bound by sources goes from 7 to 65. |
| Receivers trade shelves after the first deal. | That deal allows a speed of 97, not 86. It gains nothing in the untidied fleet, where the sources bind. In the tidied one, the speed goes from 84 to 86. |
| A fleet with nothing else to move tidies its sets. | See the next table. |

That paused seats idled the two fifths is still only likely. Control now logs each receiver's share and why it got no more, so the next large run will show it.

| The aged fleet | Before | After |
|---|---|---|
| The median speed of nine nodes, and their range | 62 (48 to 77) | **86** (82 to 90) |
| The bound by sources: the worst node, and the median | 54 and 78 | **81** and 96 |
| Copied in the last three quarters, as a share of all bytes | 0.37 | 0.38 |
| Sets; the chance of a loss with four machines | 9,967; 0.470% | 10,000; 0.471% |

The study gave 73 as the speed before. That was the median of five other nodes, and it repeats. Single nodes differ that much.

## Keeping sets even

The study proposed to narrow `spread`'s gap, from 1.6 and 1.2 to 1.3 and 1.15. Its guess was that sets had grown too large. They had not: the largest was 1.42 times the mean.
**The trouble was nodes that were partners twice,** mostly those that had replaced others.

| Tried on the aged fleet | Bound: worst; median | What was wrong |
|---|---|---|
| Nothing | 54; 78 | |
| The narrower gap, with merges only up to 1.25 | 59; 82 | 10,530 sets, a chance of 0.490%, since small sets could no longer be merged. |
| That, started by strain and not by size | 72; 88 | As many sets. With merges up to 1.3, growth by a quarter copied 1.76 times the least, and 4 of the drawn fleets never came to rest. |
| A last kind of move, which trims strained sets and keeps each node in balance's band | 58; 85 | Replaced nodes sit at the bottom of their band, and could give nothing up. |
| Letting them leave the band | 65; 85 | Balance then has work again, so nothing ensures rest. |
| **Two nodes of a zone also swap places in two sets,** from a strain of 1.4 | 74; 89 | |
| The same from 1.25 | 77; 93 | |
| The same from 1.2, throughout the year | **81; 96** | Chosen. |

The fourth to seventh rows tidy the fleet once, at the year's end. That copied 1.4 to 3.6% of all bytes, which is what an old cluster will move after the upgrade.
A swap changes neither the number of sets nor, by much, any node's bytes. So it costs no durability, and balance has nothing to undo. Six hundred drawn fleets come to rest.

Dealing again at 10% or 5% late, in place of 25%, gained nothing: the speed stayed at 70 or 71, and more shelves were moved twice.

## What is left

- A fleet is tidied only once it has gone `--replace-after` without a rebuild, a new node or the brake. Until then a new fleet's worst bound is 65, and its median speed 86 (62 to 91).
- Control does not export the worst bound by sources.
- The model of a year is not in the repository, since it takes minutes. `TestAnAgedFleetIsTidied` has one step of it.
- Each shelf is drawn from its two sources as they are free, which reaches about nine tenths of the bound.
