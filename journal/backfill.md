# A backfill that is copied once

## The problem

Keepers took late rows from the members' logs as soon as they heard of them. Each row was logged and flushed six times, on shelves that had yet to be cut and placed,
and [no lost disk could be timed](keepers-at-400.md), because no fleet came to rest. [The manual](../docs/history.md#late-rows-and-backfills) has the rules that replaced this.

The local runs are single ones, of 60 nodes on 8 or 16 cores of a machine that was heavily shared. Their sizes differ, and changes went in by groups, so they show directions and not exact gains.

| Commit | What it added | Days | Stored | Fetched ÷ stored | CPU-seconds | At rest |
|---|---|---|---|---|---|---|
| 141eaf8 | Late rows wait for a flush, and for a backfill to pause. Rounds of questions are shared. | 90 | About 7 GB | A third of what was fetched came by id | 3,600 | Not after 3.5 minutes |
| fc21930 | A shortage must last to be believed. Label files wait. | 20 | 3.0 GB | 1.18 | 550 | 65 s after the fill |
| 5410baf | Control shelves in a few rounds, and the hand-over waits for them | 20 | 3.6 GB | 0.93 | 680 | 120 s after |

The last waits longer on purpose. It fetches less than it stores because one keeper in three was a member.

## What failed

| First try | Showed | Now |
|---|---|---|
| Wait while any member has late rows unflushed | One row a second kept a shelf from moving for five minutes | Only a node with over 256 KiB of them counts as backfilling |
| Take rows from any member that is not backfilling | One light member, or one that had just flushed, started the hand-over | All members are spared while any is busy |
| Rows on two members are urgent at the second sight | A write is saved on two, and under a backfill the third lags by seconds. Answers also time out. | In a backfill a shortage must last a sync interval |
| Ask again after 50 ms, doubling | Nine rounds for each change to each shelf, of 90 days each: over 40% of the CPU | A round earns the node a rest, and rounds share their calls |
| A keeper tells the members whenever it has more | They asked back, and told it that it lacked rows: two rounds a second for as long as it fetched | It tells them when it has finished |

A small shelf's day is a sliver of a 64 KiB block, so each keeper got several times its bytes and then trimmed them. The source now cuts the keys out.
Merges of tiny parts share their syncs: 60 nodes ran 16,000 of them within 25 s. Neither was timed alone.

Fewer shelves on a node that holds little were not tried. The 1 MiB floor already gives that, and under 128 the spread is lost.

## On 405 nodes

With only the changes on the nodes, a fill on 108 cores collapsed after 40 s. Control made five small plans a second for five minutes. Each had every node look through
15,000 shelves, store its own and ask 250 partners, until nodes went quiet and seats moved. Sixty nodes had hidden this, since the cost is the plans times the nodes times the partners.

Plans that only improve are now 15 ms for each node apart, and fifteen times that while the bytes grow. A node adopts shelves at the cost of those that changed, and asks 48 nodes at once.
On 270 cores, so not like for like, 275 GB in 45 days then went like this:

| Minutes | |
|---|---|
| 0 | The fill begins, on 3,261 shelves |
| 0.7 | Still 3,261 |
| 3 | 41,600 shelves, and the hand-over begins. It takes all the CPU, about 4 ms for each day of each shelf. |
| 7 | Nearly all is handed over. Twelve nodes have been evicted along the way. |
| 8.5 | At rest, after a forced `compact`: 44,700 shelves, and 651 to 716 MB on each node |

That is 330 shelves on a node, where 250 are aimed for. Background merges were off, so untrimmed parts inflated some weights. The hand-over's small parts mostly miss the
[packs](../docs/formats/pack.md), since they come a day at a time from hundreds of sources.
