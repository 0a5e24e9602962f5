# One rule for where copies may go

## The problem

Independent tests of 0.8.0 lost saved rows twice through placement alone. [A disk swap](bugs/disk-swap-shares-a-machine.md) put two members on one machine, and [stand-ins](bugs/stand-ins-stay-in-two-zones.md) stayed in two zones.
Each kind of move had its own test of a place. Some compared zones, some compared crowding, and a stand-in's first choice compared nothing. No test had more than two disks in a machine, and none looked after each step.

## What was chosen

`placement.Zones.Allows` takes the copies before and after a step. Both planners filter their candidates with it, and control applies it again to each finished step, since a rebuild's trades edit steps that were already planned. [The manual](../docs/placement.md#where-copies-may-go) states the rule.

`TestDrawnFleetsKeepTheirCopiesApart` runs both planners through twelve faults in each of 60 drawn fleets. It counts machines and zones by itself after every step, and at rest looks for any node that would spread some copies better.

## Options that lost

| Option | Why not |
|---|---|
| Count a zone for placement until it is forgotten | A cluster of four nodes that lost a zone's only node would keep two copies until an operator acted. A third machine is worth having in any zone. So only machines count for ever in placement, while status owes zones too. |
| Set the brake when a zone of one machine is silent | The rule already forbids the copies that this was to prevent. The brake would also have stopped every other rebuild. |
| Treat a node that is evicted for being slow as dead | Its stand-in could be in another member's zone, which could then save a write alone. A slow copy in the right zone is safer, and requests go round it. |
| Move stand-ins the moment that any node of the zone is back | The first to return would get the whole zone's seats. It must have been back for `--stand-in-after`, and in a busy fleet it takes at most four times its share. |
| Refuse a returning member whose own seat would crowd the shard | Two stand-ins in each other's zones would then stay for ever. The member takes the other stand-in's seat, and the two trade whom they await. |
| Leave given-up nodes out of `Cast` | With one of three machines gone, too few members would be left, and every keeper's hard disk would get seats for no gain. `Recast` waives only roles that add a zone or a machine. |
| Stop charging any evicted node to the allowance once it has stand-ins | Slow and hung nodes come from overload, and each eviction would bring on the next. They are charged until they are rebuilt. |

## Wrong guesses

- Moving the stand-ins was expected to restore `three_copies`. On real processes every shard was in three zones after 20 s, and it was still false after 91 s. [The rows of the outage had stayed behind](bugs/three-copies-never-return.md).
- The first 300 drawn fleets found a zone whose only node had a failed disk. It was never silent, so history waited for that zone for ever. It now waits for `--replace-after`.
- Giving a dead keeper's job to the members failed the story in which S3 is away too. Nothing can be copied then, so a keeper is not written off while no keeper can read its rows.

## What is left

- In a fleet of under twenty machines, two machines that die within a minute of each other still set the brake, until one returns or is forgotten. Stand-ins and the rescue of last copies go on.
- A slow node uses up the allowance for another slow one until it is rebuilt. Both keep their copies meanwhile.
- A former keeper stays for its zone's sake, but not for its machine's. Keepers share a machine only after a rescue, or when `--machine` is new, and control then moves one of them.
