# Why a lost zone's stand-ins were late

## The problem

In [a cut of 408 nodes](where-the-time-goes.md), one surviving machine was starved of CPU. The zone's stand-ins came after 27 to 44 s, where the timers give 15 to 30, and the largest tenant stood still for 50 s.
The guess was that the slow machine's eviction had made moves fail, and that those had narrowed control's window. Neither mattered. The window does not limit stand-ins, and only seven moves off an evicted node failed in the first seconds.

## What control's log shows

| Seconds after the cut | |
|---|---|
| 1.6 to 2.4 | 61 moves for balance begin, and never finish. They are between nodes of the lost zone. |
| 2.9 to 3.4 | The 103 shards with a slow member get their early stand-ins. **Every one of those is in the lost zone too.** |
| 3.6 to 26 | Nothing moves. |
| 26 | All 164 moves are abandoned as too long. |
| 27 to 43 | The stand-ins are seated, in the usual 15 s. The shards whose moves were abandoned go last. |

Control holds a heartbeat for up to 4 s, and counts its node as live meanwhile. So when half of the zone had lapsed, the rest still seemed well, and a stand-in from the absent member's own zone is always preferred.
No rule abandoned a move for its *joiner*, and with that many under way each had 24 s. The limit on moves to stand-ins was 102, so those 103 held up all the others.
The early stand-ins, which were meant for exactly this case, thus made it worse. Their test had silenced the whole zone in one instant.

## The changes

Each has a test of the planner or the judge. None has run on many machines, so the gains in seconds are read from the log above.

| Change | By itself, in that run |
|---|---|
| A node of a zone that is away is the last choice, until it has called again. | The 103 stand-ins would have been live nodes, at 3 s. |
| A move is abandoned once its joiner is 1.5 s overdue. | All 164 would have ended by about 7 s, not 26. |
| No move by choice begins while over a tenth of the nodes are out of touch. | It saves those of the 61 that began after 41 nodes had lapsed. |
| Moves beside a slow member hold up only each other, as those beside a failed disk did. | Nothing alone. With the first change, 103 slow moves could again have filled the limit. |

Nineteen of the later moves beside the starved machine still took over 10 s, and were abandoned. A move needs both staying members, and so does each write.

## A fleet that is short of CPU

One starved cluster made 13 evictions and 2,876 moves. Control now evicts no node for being slow, and evens no load, while the median round trip is over 40 ms and five times the calm's.

- A fixed 40 ms would stop balance for good in a cluster whose zones are far apart. So the calm is the least that was seen, and doubles every three minutes.
- The judge's own usual round trip was tried first, and is useless here: when all answers are slow, no watcher is credible, and it is zero.
- Only the judge's test shows this. It would not have acted in either run on 408 nodes, where a few machines were starved and the median stayed at a few milliseconds.

## What is left

- Under a large new tenant, control began 1,913 moves for swamped nodes in four minutes. They are exempt from this, since nothing else relieves those nodes. Their cost is the old holder's flush, which copying the log would remove.
- Nodes do not tell control how busy their cores are. That would be better evidence than round trips, and would let it refuse a move whose taker has no CPU to spare.
- A control that takes over during an overload has no calm to compare with.
