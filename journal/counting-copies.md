# Counting copies cheaply

**Problem.** `three_copies` is the clock for a lost disk, so it must come from fresh answers and be polled every second or two. At 400
nodes there are 3,700 shards and 33,000 shelves of 88 days: 2.9 M cells, each known to three members and held by three other nodes. At
first each member surveyed its partners, and asked every holder of every shelf on its shards: hundreds of calls for each node on each poll.
Before there were shelves at all, status already cost 15 to 40 cores.

## Options

| Option | |
|---|---|
| The node that is asked keeps a copy of all extents, by deltas | About 600 MB, on whichever node is asked. Not built. |
| Compare a digest for each shelf centrally, and fetch details where they differ | Digests show equality, and the question is containment. Under late rows the members know more than the keepers hold on every shelf, so everything differs all the time. Not built. |
| Members cache the keepers' answers, and check them against fresh digests | Each fetch of late rows changes a digest, and costs three members a call. Not built. |
| Members remember what they have seen on three keepers, and check a *stamp* for each keeper | Built. |
| On top of that, members of a quiet shard do not call each other | Built. |

What a keeper holds only grows, unless it restarts, finds damage or leaves a shelf. Its stamp is a hash of three counters for those. So an
old answer is a lower bound for as long as the stamp is the same, and a poll needs 8 bytes from each node. Late rows need no keeper either:
a member leaves out the rows that it holds itself, since any member that lacks them counts them, and all three must agree.

Two stamps that looked simpler would have failed. The store's count of losses rises whenever a member deletes late rows, which is always. The
count of changes to a node's shelves rises on nearly every node of two zones all through a rebuild. A stamp made by comparing the store with
the last look misses a row that came and went in between.

That left the surveys between members, which were 90% of the cost: five summaries of 90 days for each seat, and forty calls for each node.
Now the roll call carries each member's known writes of the open days and one digest of the closed ones. The node that was asked joins
the three, and in the second round each member looks whether it holds the union. Only a shard that fails gets the full check.

Bad news needs no fresh answers. A shard that waits for an absent node is reported as it was for 15 s, and a shelf for a minute, unless any node comes or goes.

## Figures

Sixty nodes on one busy machine, 524 shards, 813 shelves, 90 days, 8 M rows. CPU of all processes for one poll, less the background. Each is one run.

| | Core-ms a poll | Latency |
|---|---|---|
| Stamps alone, at rest | 1,520 | 300 ms |
| With the short way for quiet shards | 140 | 21 ms |
| The same under 2,000 rows and 20 late requests a second; 200 of 200 polls said `converged` | 190 | 30 ms |
| One node down, before shortages were remembered | 610 | 130 ms |
| After | 310 | 80 ms |
| The first poll after a node dies, which counts its 39 shelves twice. A poll in a rebuild counts them once. | 650 | 170 ms |
| A zone down: the mean of 40 polls in a row, and a full check | 1,030 and 4,200 | 200 and 470 ms |

The node that is asked does about a quarter of the work. The first design, with no stamps, was not measured.

At 400 nodes the seats of a node are as many, and its shelves six times as many, which cost a look-up each. That suggests 1 to 1.5 core-seconds
a poll, under one core at a poll every two seconds. A rebuild adds about 2 core-seconds whatever the size of the fleet, and a zone's outage brings it to about
4 cores. Those are extrapolations.

## Moves

For the moment that a seat moves, new rows go to two members only. Saying so would make `converged` flicker through every drain, and not saying so
would be false. So a census looks again at just those shards, for up to 2 s. The others keep their first answers, or a fleet that always has some move under way would never pass.

A member that was moved to its seat may lack rows that three others hold. By that rule alone, a node back from an outage would count as
converged before it had fetched anything, thanks to its stand-in, and every heal would have looked faster. So a node that was awaited is not excused.

## Mistakes

- Bytes on two copies came out at 5.6 MB for a node of 21 MB. Sizes were spread over a part's keys, which are its shelf's and may be a million times wider
  than its rows. Spread over the keys of its writes, the estimate is 21.4 MB.
- A control that had just lost its data listed no nodes, so status asked for no zones. The simulator found it in one seed of thousands, once storms polled status.
- A former keeper that was also a member never left its shelf under steady late rows, since it always held some. Placement then never
  moved that shelf again. It showed only when keepers in too few zones stopped counting as converged.
- The ETA divided the stand-ins' deferred bytes by a rate from long ago. Deferred bytes are now a wait, with its end, and a node that is not fetching has no rate.

## Metrics

A census for each scrape of each node would be 400 of them. One node that exports the figures alone would take the alerts with it. So each
node gets a summary from the first node by id that answers, and both keep it for 15 s.
