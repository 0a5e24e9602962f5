# A store that knows nothing of shards

## Problem

The design keeps known, held and the catalog for each cell, one shard on one day. Shards split, and both children must
inherit all of it in one step, sharing the parts that straddle the cut.

## Options

Weighed on paper.

| Option | A split | A move |
|---|---|---|
| An index entry and a directory for each cell | Rewrites up to 90 cells on three nodes, each at a different moment, and needs reference counts for shared files. A node that was away has to replay the splits it missed. | Delete a directory. |
| One known extent and one list of parts for each day, over all keys. A cell is that day clipped to a range. | Nothing. The next call passes a narrower range. | Subtract a range, and clip the parts that straddle it. |

The second won, because an extent is already a function of the key. Proof is kept the same way, as key ranges, so the
children of a split are proven by their parent's proof without any code for it.

## What it cost

- A day's extent has a span for each shard, so adding a write to it would copy 40 spans. Unflushed writes are therefore kept
  in their head's own id set and folded in when someone asks.
- The store cannot tell that rows are no longer its own. After a rollback or an abandoned move it has keys that no record
  gives it. `repair/tidy.go` treats any such range as a former holder's copy, and releases it by rule 11.
- A node can learn of one child of a split before the other. The rest of the parent's range stays in its table as a *hint*
  that routes but matches no epoch. A first draft simply dropped the parent, which left keys with no route and would have
  dropped their proof.
