# Both sources flush for a repair, in pieces

## The problem

After [giving way](giving-way.md) was built, the heal of a killed node took 1.3 s, where release 0.6.0 took 0.55. A trace of one heal showed two causes.
It had one core for each node, 75,000 series and 11 million missed rows, and took 1,114 ms.

| From, ms | To | What happened |
|---|---|---|
| 0 | 66 | The process started, read its disk and registered. |
| 66 | 341 | It surveyed its peers and asked for offers. That needs about 30 ms, but each hop waited 10 to 20 ms behind replay, [which did not give way](giving-way.md#a-cold-node-did-not-give-way). |
| 341 | 1,069 | One source flushed its head, with 536 ms of CPU for the parts and about 35 for the label file. The other source did nothing for the heal. |
| 1,074 | 1,111 | The part was copied and installed. |

One shard's rows of one day are one head, and a head was the unit of a flush. Release 0.6.0 hid some of that by taking the source's processors from its clients.

## The roofline

The benchmark's node misses 45 million rows of 300,000 series, which make 72 MB of parts. A plain copy of those takes 0.04 to 0.17 s, and the process needs about 0.06 s before it can ask for anything.
Encoding the unflushed rows costs 0.5 to 2 CPU-seconds, depending on when the sources last flushed. Their requests leave each about two cores.
So one source needs 0.25 to 1 s, and two need half of that. **A heal of unflushed rows cannot come near a plain copy's rate.**

## Options

| Option | Outcome |
|---|---|
| Flush more often while the peer is away | Rejected. Every series is back in the head after one scrape, and each part spells all of them out again. |
| Send the rows by id | Kept for few rows. On a wiped node each row brings its labels, and two traced heals spent over 0.25 s each on decoding and logging rows. |
| Split the head in memory into two heads | Rejected. The label index, the memory accounts and queries all know a head by its identity. |
| **Write ranges of its keys, and leave the head whole** | Chosen. |
| Cut every routine flush into pieces too | Rejected. It would multiply the parts of every node, to speed up the rare heal that begins during one. |

An offer names up to 16 ranges with about equally many series. The asker keeps two of them under way at each source, and copies each piece while the next is written.
The head stays frozen and readable. Three seconds after its last piece, a routine flush writes the keys that are left and the label file, so a repair waits for neither.

## What keeps it safe

- **A crash between pieces** needs nothing new. A write that parts hold on only some keys is replayed whole, and parts and heads could always overlap.
- **The last flush goes by the parts that are listed**, and not by a note of what was written. A piece may have been damaged or handed over meanwhile. It looks again as it commits, and keeps the head if a piece has gone.
- **No piece outlives its head.** It could otherwise bring back rows that were released or purged after the flush.
- **Queries go on reading the head.** The pieces are smaller, so a cover would choose them, but they have no label file yet.

## What each step gained

These are single traced heals with one core for each node, as above.

| After | Heal, s | Write p99, ms | Query p99, ms |
|---|---|---|---|
| Release 0.6.0, not traced | 0.93 | 206 | 244 |
| Giving way | 1.11 | 130 | 153 |
| A cold node gives way too | 0.88 | 18 | 16 |
| Pieces | 0.49 | 6.9 | 8.8 |

At full size, with four cores for each node, that last build still took 0.71 s, and 1.37 s on a disturbed host where 0.6.0 took 0.81. Traces showed three more causes. Their fixes were not measured apart.

1. **Replicas never end their heads at quite the same write.** In one heal a source took no piece, probably because its head lacked a few of the other's writes. Those now go by id.
2. **A source that is in the middle of a routine flush** keeps its two pieces until that has ended. Its offer now says so, and it gets none unless the other is no better off.
3. **Few rows of many series went by id.** They are now flushed if they are most of a large head.

The benchmark sends its backlog about a hundred times faster than the live load, so a routine flush is often under way as the node returns. Its times vary with that.

## What is left

[These runs](earlier-runs.md#single-heals-of-070-beside-060) ended this step, and [a later page](last-of-the-tail.md) takes up what they left. After a kill the median heal is now as quick as the release's, and clients wait far less in all three cases. Three things remain, and none was traced at full size.

- **A pause heals in 0.8 to 1.2 s, against the release's 0.43.** In one smaller trace, both sources were in the middle of a routine flush as the node woke. Such a flush now gives way, so it probably ends later than the release's did. A repair then waits for all of it and for its label file.
  Letting a repair turn a flush that is under way into pieces would be the next thing to try.
- **One heal after a kill took 2.95 s.** It was that build's first run on a fresh machine. So were the slowest heals of two earlier series, at 1.37 and 0.75 s, which suggests the cost of touching memory for the first time.
- **With the cores busy, queries' p99 is four times the calm's.** An earlier run had 5.5 times.

In one run, the four seconds after a heal had p99s of 8.1 and 10 ms, from 4.3 and 4.7. The rest of the flush and the node's replay fall into those.
