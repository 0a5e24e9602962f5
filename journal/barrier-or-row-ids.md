# A merge barrier, and no write id on rows

## Problem

A part records which writes it holds, but not which row came from which. Once missed writes are merged with others, fetching
them means fetching everything. Either such merges are held back, or rows carry their ids and a source picks out the missing ones.

## Options

The prototype is commit `1d1cdc5`. It keeps each row's id in a second part, in the same integer codec as values, and extracts a
set of writes into a new part. That part is checked to be, byte for byte, the one that the barrier would have kept apart. Not
built: carrying ids through the head, flushes and merges, or the repair call, so their costs are left out.

`BenchmarkOutage`: four hours of 20,000 series, where each step is 150 requests to three coordinators at random. Times are the
source's, in memory and on one core; three runs on a shared AMD EPYC machine.

| | Stored, bytes a row | Ten minutes missed | An hour | Three hours |
|---|---|---|---|---|
| **Barrier** | 1.00 | 1.3 MB in 0.14 ms | 4.9 MB in 0.6 ms | 14.5 MB in 2.4 ms |
| Row ids | 2.42 | 1.3 MB in 87–93 ms | 4.9 MB in 220–236 ms | 14.5 MB in 526–582 ms |
| Neither | 1.00 | 19.2 MB in 3.3 ms | 19.2 MB in 3.4–3.8 ms | 19.2 MB in 3.3–5.4 ms |

The barrier's row is its best case, a cut exactly at the outage. [Heal time](heal-time.md) has what whole clusters fetch.

## Why the barrier

Ids take more room than the rows, all the time, to save bytes after some faults. At 37 ns a row or more, picking out 300 M rows
would take 11 CPU-seconds, where the whole heal now takes half a second. A dictionary of requests could shrink the ids, which was
not tried, but would not spare the decoding.

Ids would win where no barrier stood, as for a disk rolled back past a merge: 1.3 MB against 19.2 in the first column. The kept log
covers only the last 15 minutes of that.
