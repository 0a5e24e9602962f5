# Starting a rebuild after a minute

## The problem

On six small nodes, a dead one's rows had two copies for 912 s, of which 900 were [the wait](waiting-for-a-node.md). For 5 TB among 400 nodes it would be 15 minutes of 22.
But a short wait makes most rebuilds false starts, and those were dear. A node that returned got back no shelf that was three quarters copied. It deleted those, and balance then copied as much onto it again.

## Cancelling cheaply

A returned node must not delete before control has decided. Its peers tell it of the new keepers sooner than control does, and all three confirm its rows, so rule H5 alone lets it.

| Option | Verdict |
|---|---|
| A node deletes nothing for some time after a start | A node that was only cut off has no start, and control may be away for longer than any such time. |
| A mark on each shelf's record | Sound, but shelves travel packed, so it would have to wait for the finish of an upgrade. |
| **A flag in the node's entry, and a word in the answer to its heartbeat** | Chosen. A former keeper deletes only if control has said, at that version of the shelf or later, that it is not given up. An older control or node only brings the old cost back. |

The keepers' model got this first, with a keeper that is replaced twice, crashes, and rots or comes back on an old or empty disk. It holds in 936,360 states, and needs three clauses.
Without the word the node deletes early. So it does if an earlier word counts. And repair never ends unless control also says when it gives nothing back.
The change only ever withholds a deletion, so the promise of three copies did not need another argument.

Control decides once the node has worked for `--stand-in-after`. So one that is back for a second does not make its successors delete what they have copied.
Until then the receivers see a third live copy, and go on only at the throttle's rate.

| Wrong guess | What showed it | Now |
|---|---|---|
| A node should get a shelf back if it has over half of its bytes | In the simulator it had all the rows in a third of the bytes, since the other copies were not merged yet | Any rows will do. It fetches the rest while its successor's copy still counts. |
| Nothing else happens while control waits for it to be steady | By reading: it keeps no shelf meanwhile, so balance would fill it | No plan improves the layout during that time. |
| Seats do not matter, since open days are a fiftieth of the bytes. The study left them out | Six stories failed. After a minute's absence a node came back to no seat, and a quiet cluster never gave it one | Control notes the seats that stand-ins have kept, and makes them stand-ins again. The usual way back then copies only what was missed. |
| Leave those seats with stand-ins, and only have them copy early | Rejected on paper: a deal neither counts nor cuts a stand-in's seats, so a large one would set the time | |

In a story on nine nodes, a node that returns after its whole rebuild deletes no row, and its zone fetches no further byte.
On real processes, a node with 71 MB got all its shelves back in each of ten returns, and the cluster had converged 16 to 20 s after its start in nine. One took 39 s. It fetched 1 or 2 MB in eight of them, and 10 and 13 MB after two long rebuilds.

From death to three copies took **60.2 s** on six nodes, of which the copy of 49 MB was 2.2. That is one run of `stemma bench recover dead-node --nodes 6 --size 0.02 --disk-rate 150MB` on four cores, with the proof by wiping. The wait runs from the last heartbeat, so it was 58 s.

## Other changes to the waits

- **A failed disk's seats get no wait.** Its shelves had none, but its open days kept two copies for the whole short wait, since the stand-ins saw a holder that still answered.
- **A failover restarts no wait.** Control stores each wait when it has grown by 5 s and by a thirty-second, up to the long wait. That is about 120 commits for a dead node. All waits are stored together, because their differences show who went with whom.
  A failover still costs up to one such step, and no rebuild begins in its first 15 s. Storing the time at which a silence began would need one commit, but would count control's own outages, and trust a clock.
- **A second silence does not call off a rebuild.** Two silences within a minute count as one outage, which took 75 s to rule out. With a wait of 60 s, the rest of a rebuild that had begun would have waited three hours.

## What false starts cost

The study quoted Ford and others, *Availability in Globally Distributed Storage Systems* (OSDI 2010), from memory. We could open only the paper's first page, and several readers' notes that quote it and agree with each other.
They give a node's mean time to failure as 4.3 months, and say that under a tenth of outages last 15 minutes. Planned reboots are a third of the time away.

**The study's rate was too low.** It took the 4.3 months to be for all outages, and got 2.5 false starts and 7 TB a day. But the paper analyses only outages of 15 minutes or more, and one reader's sums from its other tables fit that reading.
So 400 nodes have three long outages a day, and over thirty in all. We found no figure for the share that last a minute. This takes a third to be clean stops, and counts a whole disk of 5 TB for each of the rest.

| Wait | False starts a day | Copied a day, at most | Rebuilding a day, at 7 minutes each |
|---|---|---|---|
| 15 minutes | 2 | 10 TB | 14 minutes |
| One minute, if no short outage lasts so long | 2 | 10 TB | 14 minutes |
| One minute, if all of twenty do | 20 | 100 TB | 140 minutes |

An outage of three minutes copies under a third of a disk, so the last row is far too high for crashes and reboots. With the old cancel, each complete rebuild would have been copied twice.
Google's file system waited 15 minutes for this reason. [Elasticsearch](https://elastic.co/docs/deploy-manage/distributed-architecture/shard-allocation-relocation-recovery/delaying-allocation-when-node-leaves) waits one, and also relies on a cheap cancel.

The gain is that a dead node's rows have two copies for 8 minutes, not 22. The chance of a loss from independent failures is in proportion to that.

## What is left

- A node that leaves again soon after its welcome must stay twice as long for the next, up to five minutes. One whose visits were longer still cancelled each rebuild, and a failover of control forgot the wait. Both have [since been fixed](bugs/flapping-node-cancels-each-rebuild.md).
- The successors' unmerged copies change the weights, so balance waits 20 s after a return. That may be too short if they are slow to delete.
- A control that is rebuilt from the nodes takes a node for given up if it has left more shelves than it keeps. Its seats come back only by balance.
- With more or fewer zones than three, the record does not say which keeper was the successor. Control guesses, and a wrong guess adds a set of keepers until the fleet is tidied.
