# Machines and roles

## The problem

A server with twelve disks runs twelve nodes, and control took them for twelve machines. Read from the code, that meant:

- With fewer than three zones, or one away, two members of a shard could be in one box, and could save a write between them.
- One dead server among nine set the brake, so nothing was rebuilt until an operator came. Among ten or more it had the three hours of a rack.
- The budget of sets counted nodes, so dense machines had rows in nearly every trio.

And every disk took both writes and history, so history could not lie on hard disks or S3 alone.

## What a machine is

| Option | Verdict |
|---|---|
| `/etc/machine-id`, as the study proposed, or the host name | Cloned images and containers share those. A whole fleet would be one machine, with no brake. |
| The host of the peer address | `stemma up` and every test would be one machine. |
| **A flag with no default, whose name counts within its zone** | Chosen. A cluster without it behaves exactly as before. |

Release 0.7.1 drops the new fields from a registration, from an entry that it rewrites and from a testimony. So each heartbeat repeats them, and control corrects its entry. That needs no cluster version.

## Placement

Both planners already asked how many other copies share a zone. A shared machine now counts 3 where a shared zone counts 1, so every rule that evens out zones evens out machines too.

The study wanted a shared machine only to be avoided. For a stand-in it is forbidden while the fleet has a third machine, even one that is away. With members A1, B1 and B2, a write is saved once it is in one box. Without B2 it needs two boxes.
The price is that three machines, like three nodes, survive no second fault while one is away.

## The brake

| How to count | What was wrong |
|---|---|
| A machine is silent if any of its nodes is | Two dead disks that nobody has forgotten would brake nine machines for good. |
| Only if all are | A zone whose machines each have one node left would not brake. |
| **For the share of its nodes** | Chosen. Evictions are counted the same way. |

Mass failures of disks count every machine that has one, since overload hits a few disks on each.

Two faults were found by reading, and not by the study. A node on a cut-off machine still reached its neighbours, which made its word against every other node credible, so neighbours are now watched last.
And each node with an address of its own had a vote on the time.

## Trios of machines

The study estimated 150 lines to budget sets by trios of machines.

| Option | Verdict |
|---|---|
| Count the trios in use, and prefer those | Not built. A new machine is in none, and the first shards would need the same count. |
| Give machines colours that must sum to zero | Not built. Only machines of the lost one's colour could take its shelves. |
| **Favour a trio if a hash of its names is under a bound** | Chosen. It has no state, and any two machines have about three thirds. |

New sets and balance prefer favoured trios. A rebuild ignores them, since speed matters more there. Once the fleet has rested, pairs of sets swap a keeper until few enough trios are left. Each swap leaves one stray set fewer, so that ends.

These are from the real planner over model disks of 5 TB. The share is of all trios with one machine in each zone. A speed is the range of three nodes, on disks that give two thirds.

| Machines × disks | Trios, nodes only | With machines: new; at rest | The study's guess | Speed of a disk's rebuild, before and after |
|---|---|---|---|---|
| 18 × 12 | 100% | 100% | | 47; 47 |
| 36 × 12 | 99.7% | 59%; 59% | 56% | 68 to 80; 71 to 82 |
| 81 × 4 | 33% | 15%; 14% | | 59 to 61; 58 to 60 |
| 81 × 12 | 70% | 19%; 14% | 10% | 79 to 80; 74 to 80 |

The study's 10% is missed because three thirds for each pair are more than its budget.

**It costs copying.** With swaps from 1.15 times the budget, naming the machines of an old fleet copied 0.45 to 0.83 of all bytes. A lost machine, which is 0.01 to 0.03, was followed by 0.06 to 0.14 for gathering and swaps.
Growth from 48 machines to 60 copied 0.40 and then 0.30, where unnamed nodes took 0.37 and 0.04, and that only went from 23% of the trios to 21%. So swaps now begin at 1.3 times the budget, which that growth stays under.

## Roles

The study expected 300 lines, with every count of nodes redone by role. But a keeper is just a node that is drained of seats for good, and a member one that is drained of shelves. So each planner marks the other role as draining, and its
counts, zones and moves follow. Moving a cluster to roles is then a drain, and so are a new cluster's first, empty shelves.

| Case | Choice |
|---|---|
| A zone has no node of a role | Its other nodes do that job. The alternative, two copies in one zone, gives up the main promise for the sake of a cheaper disk. |
| Its only keeper is merely down | The role holds. Otherwise each long outage would fill the SSDs with history. |
| No member can stand in | No keeper does. It may have little memory and a hard disk, and a cluster of three has no stand-in either. |
| The upgrade is unfinished | Roles wait. A controller of 0.7.1 would balance everything back whenever it took over. |

The study missed that hard disks would be evicted as slow beside SSDs, and that a slow SSD would hide among hard disks. Syncs are now compared within a role.
It also said that a wiped member already deals its seats out. It did so only if it kept shelves, and by a share that was sized for them.

## What the simulator found

One of 150 seeds that kill whole machines did not converge, for a reason that 0.7.1 has too. A stand-in left the older rows to the member that it awaited, once that answered. But the seat could not go back while the third member was away,
and the stand-in, which had rebooted, could not be proven. It now copies them unless the seat can go back.

Over those 150 seeds, 59% of queries were served, which is under the simulator's floor of 60%. That share is of all requests, so a few long storms decide it, and any change redraws them: two later commits served 63% and 73%, and the mean seed 69% and 72%.
In the first of those, half of all refusals came while nodes of two or three zones were down, and three seeds had a quarter of them. The worst seed wipes three disks, and an answer over an accepted loss does not count as served.
The same storms with no machines named served 71% against that 73%. With nodes down in one zone they served 83% against 76%, which fits the stand-ins that three machines go without.

## A machine of four nodes among nine

`stemma bench recover dead-machine` destroys it, and no operator acts. The roofline is the other eight disks of its zone, each writing at 77% of its cap.

| Run | Lost | Copying | Share of the roofline | Busiest receiver ÷ mean |
|---|---|---|---|---|
| Four cores for everything, caps of 1 MB/s, 90 days in parts of 8 kB | 107 MB | 25.4 s | 68% | 1.06 |
| The same with 7 days, beside other work, and proven by wiping | 98 MB | 27.6 s | 57% | 1.11 |

Both miss the target of 75%, and both are too short for it. The first copied at 86% of the roofline between its fifth and its seventeenth second, and lost the rest in starting and ending.
The second had 96% of its bytes after 16 s, which is the roofline, and then waited for the open day. On those shared cores and slow disks, clients' p99 rose about fifty times.


## What is left

- Only a new cluster's shards keep to the favoured trios. Seats that move later do not, which matters with many members on a machine.
- Nothing has run on real hard disks, and the chart has not run on Kubernetes.
- A controller that takes over while a machine's nodes are starting one by one gives the last of them a disk's wait.

Release 0.9.0 replaced the tests of a place that are described here with [one rule](where-copies-may-go.md).
