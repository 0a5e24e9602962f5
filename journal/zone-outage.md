# What a zone's outage costs

## Problem

A zone that was cut off for two minutes took [over 69 s to converge](keepers-at-400.md#a-zone-cut-off-with-90-days-stored), and writes took up to 9.7 s.
Freezing a zone cost [7.3 times as much CPU](against-the-release.md#a-frozen-zone) with 88 days stored as with one. Neither had been profiled.

Real processes gave no profile: on a shared machine, 88 days took five minutes to settle. The simulator gave one in a minute, and counts every message.
The figures below are from it unless they say otherwise: 15 nodes, 120 shards, 40 writes and two late rows a second, and a zone away for 45 s.

## What was in proportion to the days stored

| Found | Change | Gain by itself |
|---|---|---|
| A shelf with a question waiting behind a call to a silent keeper stayed due. Its other holders were then asked again with no pause. | Due questions wait apart from the next round. A silent node gets one empty question in place of all of them, and a member that only waits to delete asks nobody. | While away, 54,000 to 78,000 calls became 367. The calm has 460. |
| Each survey had a digest of each day of each shard, and a stand-in was sent all 88 days by both members each time. | One digest for all closed days, and a second call if it differs. None between nodes that do not both vouch. A stand-in compares the two members' digests. | Calm 1.66 to 0.19 MB, away 14.4 to 1.1, healing 43 to 5.6. One day has 0.16, 0.77 and 2.7. |
| Status dropped what it had seen on three keepers when one went away. It counted every day again each minute, and on the return. | What was seen is kept. In the outage one keeper is asked for a size, and on the return nobody is asked. | No census call for a shelf without late rows |
| A stand-in had seen nothing, so it counted all days of each seat. | It leaves them to the other members, unless an operator's decision rests on it. | A twentieth of what a heal allocates: less than expected |
| Any release changed the node's stamp, so status counted all its shelves again. | A release no longer does. A keeper vouches only for days that it too takes to be closed. | Census calls in a heal: 858 to 261. It allocates 411 MB, not 657. |
| A shelf that lacked late rows was counted over all its days. | Only the days from the first to the last with such rows | Hidden by the stamps when it was measured |
| Each release wrote the mirror afresh, under the lock that commits need. | At most once a minute | Not measured alone |
| Finding the writes in flight walked the streams of every day, under the write path's lock. | A list of the busy ones | It was a tenth of a heal's profile, and is gone from it |

`TestAZonesOutageCostsNoMoreWithManyDaysStored` holds the calls and bytes of repair to 1.25 times those with two days. They are 0.93 and 1.06.

Real processes, at a quarter of the size, now take 4.4 and 12.1 extra CPU-seconds with 88 days, where they took 31 to 43. The second run had 11.8 with one day, a ratio of 1.03.
Other runs with one day gave −3 to 7, so that ratio is weak evidence. Two larger runs with 88 days had not finished in 170 s. The simulator's allocations, which are steadier, are still about three times one day's, if there are late rows.

## Seating no stand-ins

With all of that gone, moving 3,500 seats out and back still opens connections and sends and indexes every series again, twice.
That took a10462f from 55 cores to 124 with no history at all, and its pace alone needs 24 s of the 20 allowed.

| Option | For | Against |
|---|---|---|
| Return faster | No new rule | Unpaced, [a fifth of the largest tenant's writes were shed](placement.md). |
| Seat them over ten minutes | The cost grows smoothly with the outage. | The busiest shards go first, so the largest tenant still has all its seats moved in two minutes. |
| Seat them only when a second node fails | Nothing moves in vain. | A move needs both staying members, so it is then too late for that node's shards. |
| **Wait five minutes, unless another node has lately failed** | A brief outage moves nothing. | A first failure within those minutes stops its shards until it, or the zone, is back. |

Only the last was built. If each of 270 nodes crashes once a month, one does so in 3% of such waits, where the old 30 s had 0.3%. It stops one shard in 135,
but the largest tenant's requests touch nearly all. That is a real price, so the wait shrinks with the fleet's size and load, ends at the first sign
of trouble elsewhere, and has a flag. A storm of crashes thus gets its stand-ins as before.

## Going round

| Found | Change | Gain |
|---|---|---|
| Each router learnt of each lost node by waiting for it, and forgot after 20 s. | Three silent nodes, and no reply from their zone, make all of it silent. | Needed by the next |
| A write waits six times the usual before it is hedged, and again if there is no budget. A relay's usual is over 0.1 s. | A zone that is silent for 150 ms while others reply is left at once. | The slowest write of a relayed tenant: 1.40 to 0.46 s, with a calm of 0.16 |
| A router whose only calls went to the lost zone had no evidence either way. | It pings two more nodes there, and one in each other zone. | 0.73 to 0.43 s, in the seed that showed it |
| A node that is back answers before its own connections work, since their dials are backing off. | A zone is the last choice for 15 s after its return. | Reasoned, and not measured alone |

## On 414 nodes

[Two cuts](../docs/performance.md#on-separate-machines), at 7dbf5d4, which lacks the stamps and the pings above. Converging took 21 and 17 s, from over 69. **What clients feel is no better.**
The machines had six nodes on four cores, and during the cut those that were looked at had 23 to 48% idle in the two working zones.

| When | Seen | Cause |
|---|---|---|
| The first cut | The largest tenant's median write took 7 s, and the backlog 30 s to drain. Control found two nodes slow, and they missed writes for some seconds. | With a zone away a shard needs both other members, so one stalled node holds up that tenant. The second cut cost 2 s. The guess is that new relays and coordinators were cold the first time: no connections, and every series to be spelled out for 8 s. |
| Each return, for 15 s | Medians of 3 to 4 s | Twelve profiles are flat: 1.4 times the cut's CPU, with handshakes 6% and flushes 5%. Control also split 900 and 1,900 shelves at once. |
| 22 s after each return | The worst spike, and `converged` false again | The brake's 20 s had passed, and control moved 1,100 and 1,500 shelves at once. The flushes had made them seem to have grown. |

Shelves are now left alone for a minute after the brake. Not tried: moving them in a trickle, keeping each span's second relay warm, and spreading a span over several relays.

## Idle nodes

Every node sorted, hashed and copied the list of all nodes each second, to choose four to ping. That grows with the fleet, which is why
[30 nodes showed nothing](against-the-release.md#idle-nodes). The rest was waking: a timer costs about 0.3 ms on a virtual machine, whatever it then does.

| 100 real nodes, side by side on a busy machine | ms of CPU a second | Context switches a second |
|---|---|---|
| a10462f | 3.0 | 63 |
| With the list kept | 6.7 | 138 |
| And idle partners surveyed every 45 s, health every 3 s, the watchdog every 10 s | 4.1 | 85 |

A thousand nodes on an idle machine then took 3.2 and 4.2 cores, from 5.8. On a machine with a load average of 500, 100 nodes took 14 ms each: the health
checks of an overloaded fleet add to its load, and that is not solved.

Trying an idle disk every 15 s, and not every 5, was dropped: a failed one then kept its seats for over 30 s.

## Wrong guesses

- That stand-ins made the frozen zone dear. At a quarter of the size it is frozen for 11 s, and none is seated. It was the keepers' loop.
- That moving no seat would keep writes quick. It only shortened convergence.
- That the rule for a shelf with one keeper left held up convergence. Nothing pointed to it.
- That comparing digests takes [too many rounds](keepers.md#a-seat-costs-what-changed) under steady late rows. The second round sends the days themselves, so there is no third.
