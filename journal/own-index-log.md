# Our own log for the index

**Problem.** The index says what a node holds. If it can lose an entry without saying so, the node vouches for a past that it has
forgotten, and no rule of "Who may vouch" can notice. So the first need is that damage is *reported*.

| Option | Single-bit flips that went unreported and changed the data |
|---|---|
| bbolt | 47 of 100 |
| Pebble, default format; flips in its newest log | 100 of 100 |
| Pebble, newest format | 14 of 100 |
| A record log with marks. Built | 46 of 5,556, all in the last edit; see below |

The first three rows come from the design study. For the last, a bit was flipped in each byte in turn of a 5,556-byte index, after
a power cut, and the store was started.

- 5,474 flips were reported as damage.
- 82 were not. They hit the last edit (46 bytes) and the mark before it, and the power cut had dropped the mark after it. That
  edit is lost as a torn tail, and only the lower commit count shows it. Closing the gap would take a second `fsync` for each commit.
- In all 5,556 the store went on to hold every row, from the parts' footers if need be.

`TestAFlipAnywhereIsReportedOrHarmless` keeps that check, for the log and a part too.

## What makes it work

A log cannot tell a torn tail from damage by looking at the bad bytes. Each record therefore states how much of the file was durable
when it was written, and a bare record of that kind follows each `fsync`. The index needs no tree: it is read whole at a start, and
rewritten when its tail passes a quarter of its size. The write log and the mirror use the same container.

## Keeping a start short

Each part's extent is stored beside the claims that lead to it. That repeats what the claims imply, but lets a start leave all
46,080 claims of a full-size node encoded until repair asks about their day. A scrub checks one against the other.

The first full-size start took 0.26 s with 20,000 parts and 3.1 s with 200,000. Claims were the expected cost and did not show. The
profile had time bounds first, decoded from both the index and the mirror, and then one `lstat` for each part. Sizing the slices and
listing in parallel gave 0.14 s and 1.0 s. The machine was busy for all four figures.

## Mistakes

- Rebuilding adopted the largest files first and deleted those that they covered. A part with a bad block has an intact footer, so it
  displaced the small slice that had healed it. Now only a listed or verified part can displace another.
- The simulator found the same flaw in another place: a swept file, adopted again after a crash, kept the good copy in the log from
  being replayed.

## Figures and later rules

These are ranges of three runs of `go test ./internal/storage/store -run - -bench . -cpu 8`, on a shared 32-core AMD EPYC machine with ext4 and a warm page cache.

| | |
|---|---|
| Commit of 2,000 rows, one writer: median, p99 | 0.19 to 0.28 ms, 0.6 to 1.2 ms |
| Flush of 48 rows of each of 300,000 series | 0.15 to 0.16 s |
| Install of 500 MB in 8 MiB slices, synced | 0.31 to 0.34 s |
| Start on 14 M unflushed rows: begun, all rows readable | 7 to 21 ms, 0.31 to 0.40 s |

| Start with 90 days, 30 shards and 46,080 claims | Time | Index file | Heap |
|---|---|---|---|
| 20,000 parts | 0.09 to 0.14 s | 14.5 MiB | 43 MiB |
| 200,000 parts | 0.67 to 0.84 s | 49 MiB | 127 MiB |

A start deletes an unlisted part only if its own index removed it. Any other could be the output of a merge that an old disk never saw, whose inputs S3 is about to delete.
For the same reason, a node that starts on an empty or old disk lists its bucket again for about nine minutes.

A node's *custody* is what it holds, plus the writes of its quarantined files and the lost writes that its log has. A release waits for the owners to hold all of that, because a copy that cannot be read now may be the last.
