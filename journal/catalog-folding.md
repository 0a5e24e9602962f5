# Folding the catalog

**Problem.** The catalog outlives its parts, so it grows with every flush and merge. Dropping its oldest claims, the usual cure,
cuts chains: a live part then descends from nothing, and a peer cannot check it.

| Option | |
|---|---|
| Drop the oldest claims | Leaves dangling links. Not built |
| Keep only each live part's extent | Smallest, but nothing explains a part to an operator. It is what a tiny limit gives |
| Drop dead branches, keep the newest history, and fold the rest to the roots | Built |

One backward pass does it. It starts from the claims that made the kept parts, follows a claim's inputs while the limit allows, and
otherwise replaces the claim with one from the roots.

The benchmark's catalog, of 4,000 claims and 1,000 live parts, on a shared AMD EPYC machine:

| Limit | Claims left | CBOR | One fold | Replay, best of 15 |
|---|---|---|---|---|
| none | 4,000 | 334 kB | | 5.3 ms |
| 2,000 | 2,000 | 191 kB | 1.3 ms | 1.9 ms |
| 512 | 512 | 84 kB | 1.6 ms | 0.39 ms |
| 8 | 500 | 83 kB | 0.8 ms | 0.36 ms |

## What that shows

The limit cannot be a hard one. Each live part needs a claim, so a limit of 8 leaves the 500 that made them. One claim could
serve several parts only if their keys were disjoint, and it would save nothing, as the bytes are in the extents.

Replicas fold at different times and exchange chains, so a catalog meets a folded and an unfolded claim for the same part, in either
order, and sometimes for only some outputs of a group. Refusing those would stall repair. `Record` therefore keeps the first claim
for each output, and refuses a later one only if it gives that part a different extent.
