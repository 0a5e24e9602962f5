# Health from evidence

## The problem

Control took a heartbeat for health. A node with a read-only, full or hung disk, or an address that nobody reached, kept its seats for
good, and a second failure then stopped its shards' writes. A slow disk or link was never replaced, and hedging did not hide it: the budget
allows one hedge in twenty writes, and a slow coordinator needs one for each.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What times a disk? | Commits, while they are quick. Otherwise a trial of a fixed size. | Commits alone: a busy node's are larger, so it would look slow, and an evicted or idle node has none. A trial every second: a sync that tells nothing on nearly every node. |
| How does an evicted disk show that it is well? | Eight syncs in a row. | One: a disk capped at 20 operations a second passes it when idle. |
| What times a link? | Pings whose answer waits for nothing. | The calls that are made anyway: a forwarded write includes a third node's commit, and a node that is gone round gets no more calls, so nothing would clear it. A late call only starts pings. |
| Who watches whom? | The next four in a ring of hashed ids, one ping a second. | All partners: dozens of calls a second on each node of a large fleet. A ring of plain ids puts all watchers in one zone. |
| Who decides to go round? | Each node, and control too. | Control alone: up to a beat later, blind to one bad link between two nodes, and gone with control. |
| Where are evictions kept? | In control's memory. Each node repeats the last verdict on it. | In etcd: a stored format for a fact that lasts minutes. Forgetting them gave a broken node its seats back at each takeover. |
| When is a connection replaced? | When a new one answers and it does not. | After any long silence: every peer of a paused or overloaded node would fail its calls and shake hands again. |

The thresholds were chosen by judgement, and not tuned. The rejected options were reasoned about and not built, except the takeover, which is a planted bug.

## What going round gains by itself

The simulator has no noise, so it shows this best. Six nodes, one shard written 50 times a second through the healthy nodes, and the
slow node is the member that they try first. The figures are the p99 of writes in virtual milliseconds; the calm's is 3.2.

| Fault | Going round | First 3 s | 3 to 15 s | 15 to 25 s, with the eviction | After |
|---|---|---|---|---|---|
| 100 ms more for a sync | Off | 199 | 204 | 270 | 3.3 |
| | On | 199 | 3.5 | 3.4 | 3.1 |
| 120 ms more for a round trip | Off | 18 | 264 | 265 | 3.2 |
| | On | 18 | 3.6 | 3.5 | 3.0 |
| Two members of the shard, 120 ms each | On | 181 | 178 | 176 | 3.6 |

So a lone slow node costs 1.1 times the calm, after its first three seconds. Those still hurt, since a node is not doubted on one sample.
Two slow members of one shard cannot be gone round, because every quorum has one of them. That ends when either is evicted.

## Real processes

`stemma bench recover CASE --nodes 6 --live 8000 --queries 50`, one run each, on 32 cores that other work kept at a load of 60 to 130.

| Case | Until others hold its seats | Served after a second node died, a minute from the onset |
|---|---|---|
| `read-only` | 19.8 s | All |
| `full-disk` | 24.0 s | All |
| `hung-disk` | 20.8 s | All |
| `unreachable` | 21.1 s | All |
| `slow-disk` | 20.5 s | All |
| `slow-link` | 20.7 s | All |

Of that, 15 s is `--stand-in-after`. These runs say nothing of p99. The calm's ranged from 33 to 139 ms and the ratios to it from 0.2 to 6.4,
and two separate clusters had their worst second at the same moment. In `two-slow-links`, queries took two slow round trips until the eviction, where the simulator takes one. The cause was not found.

`strain` offered six nodes on two cores 150,000 rows a second for eight minutes, with forced merges and a node wiped again and again. Nobody was
evicted. Nodes were called slow a few times a minute at worst, for about five seconds each, which is why an eviction waits.

## On separate machines

The runs above could not say why a p99 rose. On machines of one core each, every request's time was kept, and the slow ones were listed by the moment.
[Earlier runs](earlier-runs.md#seats-of-a-node-that-cannot-work) has the method and the final figures. Between its first seconds and its eviction, a slow node
already cost only 1.0 to 1.2 times the calm. The harm came in two bursts.

| Burst | What the list showed | Change |
|---|---|---|
| The onset | For 1.7 s each write to the slow coordinator was hedged, and took 60 to 80 ms. After the first second the hedges ran out, and writes took 250 ms. | A node that loses a race to a hedge counts as slow for 3 s, by when pings have judged it. Only the last two do. |
| The eviction | About 25 seats moved in one round. For 0.15 to 0.5 s writes and queries took 50 to 300 ms. A profile of its start showed partners surveying each other. | A slow node's seats move over 4.5 s. |

The worst kind's p99 ÷ calm, with twelve nodes. "Before" is two runs at 20,000 rows a second and then four at 12,000, and "after" is at 12,000.

| | Before | After |
|---|---|---|
| The first ten seconds of a slow link | 8.6, 2.2, 1.5 | 1.5, 2.7 |
| Of a slow disk | 2.8, 1.5, 1.1 | 1.1, 1.4 |
| The worst ten after the first five, link | 2.1, 1.5, 1.6 | 1.3, 2.5 |
| Disk | 1.3, 1.4, 1.3 | 1.8, 1.8 |
| Seconds until its seats are gone | 17 to 20 | 23 to 26 |

These are too few and too noisy to rank. The last three runs of "before" had a calm of 57 ms in place of 20, which flatters them. The 2.7 and 2.5 are one stall of half a second, whose cause
was not found. One kind is left out of "after", because a split had it relayed from a second before the onset.

- **The lost race, by itself.** In the simulator a router hands the slow member at most 1 of its first 40 writes, where it was 8. In the two onsets that were listed, 7 writes each were hedged.
  What remains is one hedged write for each router, which at this rate is near a hundredth of ten seconds.
- **The spread seats have no proven gain.** The burst at the eviction is gone from two of the four runs with twelve nodes, and was smaller in the others, but the worst ten seconds are no better, and it costs 5 s. Over 6 s it
  took an idle slow disk past 30 s in the simulator. So it was shortened, and a slow trial is now confirmed at once, not 5 s later.
- **While one member is slow, a shard has no spare.** Any pause of either other member is felt in full. That is the likely floor of the worst ten seconds.
- Two runs with the first change, one of them also with the 6 s spread, had worst ten seconds of 1.6 and 4.1. Balancing moved 24 seats during the second. Their calm had doubled, which was
  first blamed on the change. But a calm had almost no hedges, the load's machine lost 6% of its time to its host, and the unchanged build later did the same.

Three faults were found on the way.

| Fault | Fix |
|---|---|
| A disk was filled to the last byte, and the node committed for 30 s more, probably into room that its log had. It then failed for 7 s, was well again, and was never evicted. | Under 64 KiB free is `failed`. Its seats were gone in 20 s. |
| A healthy node was `failed` for 5 s with "context canceled": a fetch had given up a paced write. | Such an error is not the disk's. |
| One late beat cleared a node's time unwell, so a node slow enough to beat late could keep its seats. This was read in the code. | The time fades. |

A slow disk that once kept its seats on one shared machine was not reproduced. The last fault may explain it. So may the shared disk: in a repeat, the calm's writes had a p99 of 5 s, and
a node is slow only at five times the median. That machine also gave a scrub's write p99 as 1.8 times, and 124 at worst, at a load of 250.

## A peer that flaps

Each outage cut every shared head, at most once in 10 s. The gap now grows eightfold with each cut, to 10 minutes. Over ten minutes in the
simulator a partner made 24 parts before, and makes at most 5. The price is that a real outage soon after such flapping has no cut, and the
member fetches up to one flush's rows that it already has.

In `stemma bench recover flap --size 0.3 --hold 10m`, the partners wrote 1.33 times the calm's bytes, and those of a10462f 2.31 times, in one run each.
The calm was too short to have a flush, so both are a little high. On separate machines it was 1.23 times, but the worst ten seconds' p99 through the partners was 4.5 to 6.8 times a short calm's. That was not traced.

## Wrong guesses

- The first measure of a flap's cost was the kernel's count of bytes written. It showed 140 MB/s for 6,000 rows a second, with or without the flap:
  it counts whole pages at every sync. The benchmark now adds up the log and the parts.
- Two broken watchers of four seemed enough to test that such watchers are ignored. They made half the cluster look unreachable, which another
  guard then excused. It takes three of five.
- Nodes first beat every second for as long as a node that they watched was silent. Through a zone's outage that is nearly every node, so it now ends after ten pings.
- An evicted slow node was first barred from every seat. In a cluster of four, a second failure then left a shard with two members and a usable node idle.

## An hour of strain

`bench recover strain --cpus 0-2 --live 100000` at 7640041: 12 nodes on three cores of a machine that was itself overloaded, with forced merges and wipes for an hour. No healthy
node was evicted, and all 170 M rows came back from one zone after the others were wiped. The load was far above what the nodes could take, so writes, timed from when they
were due, were up to 16 minutes late. An earlier run, at 7d94a05, had evicted nobody when the machine's disk filled after 53 minutes.
