# Finding a row's series

**Problem.** A row of the reference workload is 295 bytes, nearly all labels, and the budget for everything that three replicas do
with it is 1.1 µs. Decoding labels into strings would spend that alone.

## The labels as sent are the identity

| Option | |
|---|---|
| Decode, sort, hash | Allocates for every label. Not built |
| Trust a 128-bit key | No labels to compare, but a collision, even a crafted one, merges two series for ever. Not built |
| Make the canonical form the bytes that Prometheus sends, and look those up | Built |

Only valid, sorted labels enter the table, so a hit proves that the bytes are valid and sorted, and nothing is parsed. Clients
that do not sort, remote write 2.0 and OTLP encode into a scratch buffer first and then take the same path. Between nodes and in
the log a series is spelled out once, as an edit of its neighbour, and is a number from then on: 7.2 bytes a row over the first
five minutes, definitions included.

## The cost was memory, not parsing

The guess was that hashing and scanning would dominate. In the first profile they were about a fifth of parsing, and waiting
for the table's slot, the series and its labels was over 60%. With 300,000 series none of these stays in the cache.

`BenchmarkRowPath` in `internal/api/parse`, nanoseconds a row to parse 20 steps, first sight of each series included. The machine, a
32-core AMD EPYC, was shared, so single runs vary by about a quarter. The last two lines ran side by side.

| Table | Commit | Steady | 12,000 tenants | Churn |
|---|---|---|---|---|
| One lookup at a time | `8948cf3` | 543 | 676 | 1,231 |
| 128 lookups in passes, so that their misses overlap | `7455903` | 293 | 441 | 571 |
| **The same, but first guess that series come in the order in which they were interned** | `4b89dca` | 194 | 424 | 413 |

Snappy is another 75 ns. On three nodes taking 60 M rows, side by side, the guess cut all CPU from 96 to 87 seconds. It does nothing
for requests of a few rows, and a client that shuffles its series pays for two wrong guesses in each 128.

Interning in chunks has a second effect. One at a time, concurrent requests would interleave their refs, and every dictionary keyed
by ref would be read at random.

## Tried, and left

- **Huge pages**, by `madvise` on the Go heap every 50 ms: 114 CPU-seconds against 113. The runtime maps the heap a few MiB at a
  time and uses it at once, so the advice probably came too late; this says little about a host where they are always on.
- **`GOGC=40`**: peak memory of three nodes fell from 1,706 to 1,356 MiB, and CPU rose from 108 to 118 seconds. CPU is the target
  that is further off, so the default stays.
- **Reusing batches.** They are half of all bytes allocated. But the log, the head and two links each hold one for a different time,
  and a batch reused too early would corrupt rows silently. Allocation and collection together are 9% of CPU.
