# Holding requests back at the router

## Problem

A cluster that was offered more than it could save did not save what it could. Calls timed out, links to replicas stopped, each
stop cut heads and started surveys, and every slow write was hedged. The only refusals were for memory, which came far too late.

A story gives each replica a fixed rate of work and offers three times that for 40 s, so about 400 requests could be saved.
An earlier form of it, with a heavier overload, saved 5 of 800.

## Options

| Option | Outcome |
|---|---|
| Refuse at a link or a disk whose queue is old | Not built. A wide request has by then been worked on by other nodes, and fails all the same. |
| A fixed limit on requests under way | Not built. One that suits three nodes is 400 times too many in a fleet. |
| While requests are slow, admit as many rows as were saved in the last second | Won. It has no setting, and by Little's law holds a request to about a second, well short of the 3 s at which a link stops. |

Each step, in the story:

| | Saved | Taken on, then timed out |
|---|---|---|
| Admission, with up to 200 hedges in hand | | some |
| 20 hedges in hand | 395 to 407 | 0 |
| No hedge while requests are slow | 402 to 412 | 0 |
| No hedge once the coordinator's own commit is done | 440 to 443 | 0 |

Real processes: twelve nodes on one core, and 1,500 senders that retry. Three runs each, on an otherwise idle machine.

| | Rows saved a second | Links stopped |
|---|---|---|
| Before (4f3b706) | 31,700 to 35,300 | 360 to 462 |
| After (ca20f51) | 202,000 to 238,000 | 142 to 167 |

Links still stop. A router learns that requests are slow only as they end, so it takes on the whole of a sudden burst.

## A silent peer is no overload

The budget of hedges used to be all that let a write leave a frozen coordinator, so it had to be large, and a burst could still
spend it and wait for a timeout. A large budget is also what starts a collapse. Now a write with no budget pings the coordinator,
which a slow one answers and a frozen one does not, and leaves a silent one for free.

## Thousands of tenants: a queue in place of refusals

The rule above exempted a tenant with nothing under way, which with 9,000 tenants is nearly every request. It also acted only after slow
successes, and after an outage there are none. Removing the exemption alone was reported to hold the backlog flat: a refused agent is back
in 30 ms, and refusing it takes the CPU that saving needs.

Now the window always applies, and begins at 32,768 rows. What does not fit waits, read but unparsed, which costs no CPU and stops its sender from
retrying. `stemma bench backlog`, as the share of capacity saved until the backlog is gone (median and range):

| Nodes frozen for 30 s | 9,000 tenants | 20 tenants | Worst 5 s | Runs of each |
|---|---|---|---|---|
| a10462f | 54% (48 to 65) | 61% (59 to 71) | 0% in the two runs looked at | 3 |
| Window and queue (f368874) | 94% (87 to 116), 6 runs | 82 and 90% | 0 to 5% | |
| A parser only for a request whose turn has come | 96% (74 to 108) | 89% (65 to 102) | 0 to 9% in the runs looked at | 10 |
| Asking the kernel whether the sender has hung up (725372d) | 106% (76 to 151) | 107% (88 to 153) | 12 to 148% | 10 |

| Nodes killed for 30 s | 9,000 tenants | 20 tenants |
|---|---|---|
| a10462f | 57 and 78%, with 1,000 refusals or fewer | 67% twice, with 50,000 refusals |
| f368874 | 71% | 59% |
| 725372d | 94% (87 to 104) | 81% (74 to 88) |

The runs were on ten virtual machines at once, one build after another, and other changes landed between builds. The machines differ by
a factor of two, so the parser's own gain is within the noise. Four of the six runs of f368874 measured the capacity for 5 s rather than 10.

With requests of 100 rows a10462f only recovers slowly. It collapses with 6,000 agents of 500 rows each and a restart, and that case still misses its target:

| 3 million series, three runs | Saved | Links stopped |
|---|---|---|
| a10462f | 0 to 13% in every 5 s, and the backlog grows | about 500 |
| 725372d | 32, 34 and 50%. Only the last caught up within 100 s. | 80 and 88 in the first two |
| After ea71a9a, one run on a machine of eight cores | 55%, and caught up in 54 s | Not counted |

A profile showed slowness and no hang. Requests had about a quarter of a node's CPU, and flushing, indexing and replay most of the rest. In 100 s
a node flushed its 24 shards 154 times, with under three rows to a series. A log of each flush's cause showed a loop: a link stalls, its heads are cut,
1.5 M series are encoded and indexed anew, and another link stalls. Once the cuts paused, the same run saved 65 to 101%. A head of many series is now
cut only when it has 16 rows for each, since below that the labels are most of what a peer would fetch anyway.

That still misses 60%. The first five seconds, while labels are sent and the log is replayed, save 22%. And 1.5 M series just fill the half of
`--max-head-bytes` at which flushing starts, so the largest heads are flushed every few seconds even in the calm.

Decided without building the alternative:

- **Oldest first, by turns of tenants.** Newest first serves fresher requests, but an agent that has just been served is always the newest, and
  the others would starve. A wait of at most 3 s keeps requests fresh enough.
- **The body is read before the wait.** Left in the socket it would cost no memory, but a slow upload would then hold a place in the window.
- **A request that a later one has overtaken stops counting after 2 s.** Otherwise those for a dead shard fill the window. Age alone would
  reopen the window of a cluster that is saving nothing.

## Slow is not overloaded

A window of one second's work shrinks without end if a request takes longer than that for any other reason. In a story with 0.7 s added to every
sync, 60 requests a second were shed that group commits could have saved. One slow disk, or peers 1.1 s away, shed nothing. The window is now twice
the quickest request's time, from one second to two. That alone made the overload's story time out, because 24 requests are already a queue there
and the quickest takes seconds. So it does not stretch while requests usually take over 2 s, and disks that slow are still held to a few dozen.

A write could also wait 3 s for a lost node, in about one seed in a hundred of the story of a lost zone. It had begun under a record that was about
to change, when only the lost peer could still take it. A coordinator now gives a late write back to its router once the shard has a newer record.

## Wrong guesses

- **That a request's context tells when its sender has gone.** It does, but Go's server reads the hang-up in another goroutine, which on a busy core
  runs after the handler. After a freeze each node's accept queue holds thousands of dead requests, and for five seconds almost nothing
  was saved. One `poll` for each request gave the largest gain after the queue.
- **That only failures are slowed by a dead shard.** A relay answered when its whole pool had ended, so healthy rows were saved slowly too, and the
  window shrank. A request now waits only for its own shards.

- **That refusing in the write path was early enough.** A refused request had been decompressed and parsed, and its client sent it
  again. The router is now asked before the body is read.
- **That slow failures show overload too.** They show faults, and shedding on them refused writes that would have been saved: the
  simulator's seeds served 3 to 9 points fewer. Only successes count now.
- **That a second of work was a queue.** A router of a 400-node fleet has a handful of requests under way. While thousands of seats
  moved, the large tenant's took 1 to 3 s, and 20 to 30% of them were shed by a fleet that had capacity to spare. The bound is now
  two seconds of work, and never under 24 requests.
- **That hedging from the local coordinator could help when its peers are slow.** Any other coordinator needs one of the same commits.

## The limits in 0.7.0

A node keeps about as many rows under way as it saved in the last second, and at least 24 requests. That would starve a node whose disks or links are simply slow, so it has to tell slowness from queueing.
At most every 15 s it lets only 12 requests run, which measures the time without a queue. It then allows half as many again with each round trip, for as long as they stay that quick.

Admission at the router cannot protect three replicas from many routers, as a large new tenant showed. So for each core a node coordinates at most 512 KiB of others' rows at once, and relays 2 MiB.
Sixteen times that may wait for a second, and the rest is refused before it is decoded. The sender then avoids that replica for that tenant for a second.
