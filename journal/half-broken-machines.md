# Half-broken machines

A machine that half works used to cost more than one that died. These are the faults, each with the script or story that showed it.
Real runs had nine or six nodes on four shared cores, with default settings.

## A link that passes only pings

With a wrong MTU, a node passed 40 of 40 probes and failed every write. With 30% of its packets lost, it was never found unwell. A ping is one small packet, and passes both.

| Option | Cost for each node | Verdict |
|---|---|---|
| Pad every ping to 2 kB | 4 kB/s | It misses a path of 8,950 bytes under an MTU of 9,000, and the padding would count as round trip on slow links. |
| Pad every ping past a jumbo frame | 20 kB/s, also when idle | Too dear across zones. |
| **An echo of 10 KiB after the ping:** on every fourth turn, when calls are late, and after a miss | 5 kB/s in the calm, and none when idle | Chosen. Only the ping is timed. |

The echo alone cured the wrong MTU: 0 of 40 probes passed. It did not cure the loss, since TCP delivered most echoes in time.
Watchers now count answers that stall for 200 ms, which is one lost packet. At four of the last eight they report the link as slow.

That was still not enough. The watchers saw the fault within about ten seconds, and control gave no verdict. The same link held up the heartbeats, and each gap cleared the node's case.
A mix of silent and slow sightings also met neither rule. Control now judges a link by the watchers alone, and counts both kinds together.

## The lossy receiver kept its share

The first guess was that its reports of speed came late. There were three other causes.

1. Control took the rebuild for over as soon as one plan found nobody copying. A receiver that was out of touch for a second was enough, and so was one whose surveys failed. Nothing was dealt again after that.
   The sizes of the copies now stand in for the word of a keeper that has given none.
2. A shelf was dealt again only if that saved a tenth of its receiver's time. With over ten shelves, none does. A receiver that is twice as late as it need be is now exempt.
3. Only a stall or an eviction took a whole share away. Any verdict now does.

| Build | Three copies of about 55 MB, s |
|---|---|
| Before | 130 |
| With the echo | Dealt a full share, and not dealt again |
| And stalls, and a first form of 1 | 19, 97, 37, and two of over 50 |
| And the judging by watchers, 2 and 3 | 7, 12, 32 |
| And status's longer patience, as it landed | 11, 23 |

In the run of 32 s the lossy node was dealt nothing. It still keeps its own shelves, so `three_copies` needs a status that it answers in time.

One attempt failed. It presumed a shelf short whenever a keeper held none of it. A wide part gives an empty shelf a size, so a rebuild went on for 160 s, and crowded zones were not mended. `TestDefaultSpans` caught that.

**Left:** in a small fleet, a dead node and a receiver that is quiet for control too set the brake, and that receiver keeps its share.

## A rebuild evicted its own receiver

Its fetches filled its link's queue, so it answered slowly. To excuse that during a rebuild failed in two of three runs, which took 117 and 127 s. The likely reason is cause 1 above, since the excuse ended with the rebuild.
With both changes, three runs took 73, 83 and 83 s for 52, 63 and 60 s of bytes, with no eviction. Before, one took 101 s for 55. A link that was slow before the rebuild is not excused.

**Left:** a node that fills its link with open days alone, other than on an empty disk, has no such excuse.

## Logs

Every line was written straight to standard error, some under control's mutex. Lines now pass through a queue of 4 MiB that drops when full. The price is that a crash can lose its last few lines.
Floods are cut in the handler, and not at each call, so that the next one is covered too. The retries behind the 535 lines a second of a vanished bucket were not slowed.

## A nearly full disk

Nothing was given to a disk with under 10% free, but nothing left it above 5%. Its shelves still took each day that closed, and balance goes by rows, so other files hid the problem from it.
Under 5% it gave up one seat, and then waited for that to be released.

Higher fixed marks would have full fleets pass rows in circles. So the marks rise with the free share of the node's zone, up to twice. By the zone's emptiest disk, one new node would have received a whole rebuild alone.
A story and a unit test show the relief. The run of 400 s under a throttle that first showed the fault was not repeated.

## A wrong MTU everywhere

Every node then found itself cut off, and a load balancer was left with none. The answer to a ping now says whether most of that node's echoes fail too. A node whose peers mostly say so goes on serving.
The first try asked whether the peer reached nobody. Idle nodes send echoes only to those in trouble, so half of them said no.

## Idle nodes vouched for each other by pings

When every link of six nodes passed only small packets, one node left its load balancer in 7 of 60 seeds. In the seed that was traced, three nodes were idle,
and so sent echoes only to the three that were healing. They answered each other's pings, which made it credible that the other three were silent.
Half of the nodes then had the fault, so none was evicted, until two of them lost a large heartbeat and stopped counting. Control evicted the third.

| Option | Outcome |
|---|---|
| A node ignores the verdict while most that it watches have its fault | Not built. Control would still evict it. With one bad zone of three, about one of its nodes in eleven would by chance watch mostly its like, and keep serving. |
| A node that watches one whose links carry only pings has all that it watches echo | Chosen: 0 of 60 seeds fail. While that lasts, each watcher sends up to four more echoes a second. |
