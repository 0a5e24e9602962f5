# Importing blocks as an ordinary client

**Problem.** The only way in was `vmctl`. It reads no bucket, aborts on a native histogram, and turns NaNs into stale markers. It moved 0.6 M rows a second on four cores.

## Where the rows enter

| Option | Outcome |
|---|---|
| Build parts in the command, and give them to keepers as a restore does | Not built. It would skip the log and the hand-over, and so be the fastest. But it would also skip the tenant's limits, token and fair share, and need a second copy of every check on rows. |
| Upload blocks to a node, as Mimir does | Not built. A node would map files of many gigabytes outside its memory budget, and parse an untrusted index. |
| JSON lines | Exact, but their parser is the slowest of the protocols. |
| **Remote write 2.0** | Chosen. The node gained only one call, which says how far back a tenant takes rows. |

## What would have been wrong

- The generated protobuf code leaves out a value that equals 0, so -0 would arrive as 0. The command spells floats itself.
- A chunk pads its histograms with empty buckets, and marks all but its first as "no reset". Overlapping blocks cut their chunks at different rows, so one histogram would have been stored twice. Both are undone.
- A record of finished blocks that is keyed by the address would make an import into a fresh cluster at the same address skip everything, and would start over when `--addr` names another node. It is keyed by the cluster's identity.
- Resuming with no record, by counting first, would skip a block whenever live rows of the same series outnumber its own.

## The count

A sum over the blocks cannot be compared with the cluster's, since blocks overlap each other and the live rows. So each series is compared, for the time of its block, and must have at least as many rows.
Where other rows share that time, the count cannot see a loss, and the acknowledgement of each write is then the only evidence.

The count reads an export, which no limit on queries applies to. Blocks of one tenant with the same times share one, or Mimir's 16 shards of a day would read that day 16 times.

## Speed

On eight idle cores, which the command shared with three nodes, it moved 4.8, 4.6 and 3.9 M rows a second, against a target of 3 M. So nothing was tuned.
On three busy cores it moved 2.5 M, and a row cost about 1.1 µs of CPU: 0.40 in the command, 0.38 in the node that it called, and 0.14 in each other replica.
