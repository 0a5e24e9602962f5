# What grows with the fleet

## Method

A throwaway patch counted each call and its bytes, and each process's CPU. The nodes and the load shared four cores of a busy machine, so trust the counts more than the times. Each run is single, and no answer was wrong.

```sh
stemma bench fleet zone-cut --nodes N --series $((300*N)) --tenants $((2*N)) --live $((20*N)) --queries $((N/20+1)) --before 2 \
  --calm 12s --hold 42s --days 0 --verify 0.05 --dir TMPFS --node-flag=--memory-bytes=256MiB --node-flag=--cores=2
```

Figures are for each node, from the cut to the end of the run, before / after the changes below. One that grows with the fleet is a square.

| | 30 nodes | 100 | 250 |
|---|---|---|---|
| Routes read, kB | 26 / 21 | 96 / 53 | 475 / 245 |
| A heartbeat and its answer, kB | 3.0 / 3.1 | 3.4 / 3.2 | 5.0 / 3.5 |
| Forwarded between control processes, kB | 50 / 6 | 83 / 17 | 237 / 65 |
| Surveys | 579 / 571 | 816 / 794 | 1,199 / 1,028 |
| Control's CPU, ms | 330 / 323 | 266 / 203 | 332 / 209 |
| The node's CPU, ms | 709 / 660 | 1,208 / 955 | 2,159 / 1,416 |
| Three copies, s | 3.6 / 2.8 | 16 / 11 | 93 / 58 |
| The slowest status, s | 1.9 / 1.8 | 13 / 5.5 | 64 / 52 |

The cores were full for the whole return of 250 nodes, which makes the run longer and so adds to every sum. The later runs of 30 and 100 also had the change to yields that was not kept.

## Changes

| What grew | Change | By itself |
|---|---|---|
| Every node called the first address, and in two runs of three that process forwards | A forwarded heartbeat names the active controller. The node prefers that once it has answered directly, and tries once a minute | The third row |
| Every reply had every verdict with its reason: 18 kB among 1,000 nodes | Only heartbeats have them, only when they change, and only the states of other nodes | The second row |
| Records of moves and stand-ins were encoded by reflection, and in a zone's outage all are such | They are packed | The first row |
| Each adoption of a record, check for readiness and round of tidying read the whole table, and each memo copied all nodes | They read what has changed, or what the node has | They were about 6% of the nodes' profile at 250 |
| A census gave way to requests three times for each node that it called | Its calls do not give way | With only the four changes above, 250 nodes took 104 s to three copies, and a status 72 s |
| A silent node was waited for 5 ms for each node of the fleet | The roll call ends a second after the last answer | Only in the simulator |

**Routes are still a square,** at half the slope: about 1 kB for each node of the fleet, to each node, or 1 GB from control in a whole outage of 1,000.
Any node may route to any shard, so each has to learn of every move. Reading only stale keys would save little, since a node made only two reads in half a minute. A tree of nodes would move the work off control, and was not built.

## A thousand nodes on one machine

Build 975d1fd5, which has none of these changes, ran once on 32 idle cores with 128 GiB, of which it used 107:

```sh
stemma bench fleet zone-cut --nodes 1000 --busy 0.4 --days 0 --verify 0.01 --hold 50s --dir TMPFS --node-flag=--memory-bytes=256MiB
```

| | Calm | Cut | Return |
|---|---|---|---|
| Cores of the nodes; of control | 11.8; 1.7 | 22.4; 3.4 | 23.9; 6.2 |
| Surveys of a node, each second | 3.2 | 6.4 | 9.3 |
| Forwarded, MB/s | 2 | 13 | 42 |

It was 37% busy in the calm. **It missed every target:** 840 requests were refused and 22 failed, three copies took 99 s, and a status 78 s.

The machine is the limit. Most of the calm is what 1,000 processes cost with hardly any rows, at nearly a millisecond for each call, since every call wakes a cold process.
An outage and its return add about 800 surveys for each node, which the spare cores cannot do in 15 s. While the cores are full, the node that takes a status gets a thousandth of them, and so needs tens of seconds for half a second's work.

**The question for many machines:** does a status answer within 3 s in a zone's return, when the asker has a core of its own? Among 30 nodes with cores to spare it took under 2 s.

On 408 nodes with machines of their own, a calm status took 0.4 to 1.1 s, and 2 to 7 s in a rebuild. No zone was cut there.

## Many empty nodes

Two zones of those 408 nodes were wiped. Each of the 272 empty nodes counted the whole fleet's copies again and again, which filled every core, and some read-backs were refused for three minutes.
A refilling node now rests 0.2 s for each other beyond eight, or twice as long as a slow census took, up to a minute. In the simulator, 16 empty nodes of 24 took 34 censuses in three seconds, and not 252.

That has not run on real nodes. It bounds the rate, but each node still needs a first and a last census of its own, and may be ready a minute later. One census that all of them share would end the square.

## What did not work

| Try | Result |
|---|---|
| Pace the moves of a light fleet like a busy one's, on 125 nodes | Three copies in 11 s and not 14, and a status in 6.4 s and not 11. But it converged in 47 s and not 16, with 40% more CPU. |
| Stop yielding the core for a while after a yield that took over 10 ms, on 250 nodes | Three copies in 43 s and then in 78, against 58 without it. Not kept. That spread also shows how little a single time on full cores says. |

The study blamed surveys. They are the most calls, but no square: they grow until each of a node's shards has other partners. Each epoch has every holder survey every other, and a move has three epochs. That is the next thing to cut.
