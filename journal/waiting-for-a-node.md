# How long to wait for a node

A node that died silently left its rows on two copies for three hours, and then took seven minutes to rebuild. The wait was
96% of the risk, so making the copy faster was nearly pointless.

| Option | Time on two copies | Cost |
|---|---|---|
| Three hours for all, as before | 187 min | |
| 15 minutes for all | 22 min | Every slow reboot and every rack that loses power for an hour is copied: 100 TB for a rack of 20. |
| **15 minutes for a node that falls silent alone** | 22 min | A lone node that returns later is copied for nothing. Our guess is 5 PB a year at 400 nodes, from at most 2. |

Control already stored whether a start had ended cleanly, so no record changed.

- *Together* means that two silences began within four times `--stand-in-after`, a minute. A wider window would let one unrelated death
  lengthen the wait of the next. After a takeover all quiet times restart, so two unrelated dead nodes do get the long wait. That is no worse than before.
- A rule with no memory fails when a rack returns: its last node to boot is then alone, and has been quiet for an hour. So the short wait
  runs from when a node was last accompanied.
- The only node of a zone keeps the long wait in a cluster of three zones. Its rows could only go to a zone that has a copy, and would have to be moved again.

## A hung disk

A write that hung for 3 s made a node failed, and an evicted failed node lost its shelves at once. On 405 nodes, up to twenty could each
start a rebuild, whose load hung the next. A hang is now told from an error. It costs the seats as before, and the shelves after the short wait.
A disk that hangs alone is now evicted as soon as that is confirmed. Others held its seats after 6.2 s in one run of `bench recover hung-disk --size 0.25`, where it had taken 18 s.
Several that hang together, or one in a rebuild, keep the usual wait. An evicted node's copies do not count until it has been well for 30 s, so a first short hang is forgiven after five.

## The chance of losing rows

With λ = 0.04 a year and 12,800 trios, a trio is lost at the rate 6 × 12,800 × λ³ × T₁ × T₂. T₁ is the wait and the copy, and T₂, for the second
failure, is 8 minutes. The rates that involve rot are also in proportion to T₁. So all fall by 187 ÷ 22. The old table already assumed the full wait for every failure, hangs included.

## A new node that nobody can reach

A verdict of `unreachable` takes over eight seconds, and a new node counted as well until then. So an idle fleet's balancing, a drain or a
stand-in could seat it. Now it is given nothing until its watchers have had an answer. That delays a sound new node by up to about ten seconds, less than balancing waits anyway.
Having control call the node would be quicker, but an address such as 127.0.0.1 can work from a control process and from no other node.

## What may start a wait again

Three things restarted it that should not have, and status named the wrong one at first.

| Bug | Cause | Change |
|---|---|---|
| With another node rebooting every 25 s, a wait of 40 s took 171. | The brake counted as company, and so did the absence of the rest of the zone. | Both only hold the rebuild back. Once a node has been away alone for 75 s, the end of its wait is fixed. |
| A node whose link was up for 2 s in every 15 was never replaced. | Absences added up only across restarts, and the first was left out. | They add up across any silence, until the node has been in touch for `--stand-in-after`. |
| A pause of control, or a silence of half the nodes, restarted every wait. | One line reset all timers. | A node that was away already keeps its time. The outage itself is not counted. |
| For the first 15 s, status named the wait of three hours. | The short one was chosen only once the node was quiet. | Each node has the wait that it would get if it stayed away. |

With these, that wait of 40 s takes 39 or 40, and the flickering node is replaced by its second absence. The time of a clean stop is not added, or one bad start after a long maintenance would begin a rebuild at once.

A failover of control still restarted every wait, since silences were not stored. [The next step](starting-a-rebuild-early.md) ended that, and cut the short wait to a minute.
