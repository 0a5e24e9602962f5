# Joining shards

**Problem.** A large tenant is cut into about a third as many shards as there are nodes, and its cuts stayed when it shrank or left. Splitting
stopped at 20 shards a node. That bounded their number, but from then on no large tenant could ever be spread again. With twelve nodes and a new
large tenant each time, the planner's test adds about four shards a visit, and so would reach that point after about 36 visits.

## Options

Only the last was built.

| Option | |
|---|---|
| Keep the cap | Flat, and useless once it is reached |
| Join any two neighbours at once, as shelves do | A shelf's record is only a hint. A shard's says who may vouch, so this would be up to three moves in one epoch, and a second protocol to model |
| Same members first, then a join that all three must prove themselves in | No change to proofs. But an unproven member needs both peers, so a node that dies just then, or died a second before, stops the shard's queries until it returns |
| Same members first, and proof carries over | Built. The moves are ordinary ones, and the join changes nothing that anyone knows |

## What was not obvious

- **A seat's two stays began at different epochs**, and a proof names its stay. Taking the earlier epoch is wrong: a node may have founded the
  whole range, left half and come back, and a seal from before it left would prove the joined shard. The seat takes the later epoch, and
  records the earlier stay with its keys. A member is proven if its proofs of those two cover the shard.
- **Hints forgot their epoch.** While ranges only split, every older record that overlapped a hint also overlapped the child beside it, which
  rejected it. After a join and a split elsewhere, a delayed message could have brought a retired record back. A hint now remembers the epoch
  that it remains of. This came from reading the code, and has a unit test; no seed was run without it.
- **The planner has no memory**, and a join takes up to four steps. Pairs are ranked by the moves that they still need, so one that has been begun stays in front.

## Why splitting cannot be stuck at the cap

All shards together have a third of the mean node's rate for each node, and no more than that of its bytes. With 18 shards a node there are nine disjoint pairs
for each, whose rate and bytes together average 2/27 of a mean node's. That is the limit for a join, and a split takes 3/27. So some pair can always
join before the cap of 20, unless its nodes are unwell or full, or it has a doubt or an accepted loss.

## Figures

| `TestShardsDoNotMultiplyAsLargeTenantsComeAndGo` | Joins | Moves made for them | Most shards at rest, for a node |
|---|---|---|---|
| 12 nodes, 40 visitors | 136 | 72 | 10 |
| 30 nodes, 60 visitors | 655 | 1,228 | 10 |

Every visitor was cut, and no node ended more than 20% from the mean. A move copies only the open days of the lighter shard.

`TestSeedsWithJoins` lifts the limit on size, so that busy shards split and join all through a storm. Its first 160 seeds passed. The exhaustive
model has neither splits nor joins.
