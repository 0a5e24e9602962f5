# Fetching and writing only what was lost

## Problem

Three things made a small loss dear. An operator's `compact` merged what an absent replica lacked into all the rest. An outage longer than the barrier
did the same. And a part with one bad block was copied whole once that block had been fetched.

## Options

| Option | Verdict |
|---|---|
| `compact` keeps the barrier unless forced | Built. It surveys first: by the last survey, a healthy partner lacks all that is newer, and nothing recent would be merged |
| Price the log against blocks by rows, not by writes | Built. A backfill has few large writes, so a hundred small missed ones looked like most of a part |
| Reconcile by digests of series | Not built. Both sides decode the whole cell, and the fetched part lacks rows that its extent claims |
| [Write ids on rows](barrier-or-row-ids.md) | Measured before, and too dear to decode |
| **Sift by time** | Built. Known already bounds each write to quarter-hours, and pages outside them are not decoded. The result has every row of the wanted writes and some others, and claims only those |
| Write good bytes over the bad | No. Replicas cut their blocks differently, and S3 cannot |
| **Keep the damaged file in use** | Built, if under an eighth is bad. It is then like a part that has released some keys. A join no longer takes in its patch unasked |

One cover that prices blocks, log and flush together was not built. The choices that went wrong were the two above.

## Figures

`stemma bench recover CASE --size 0.2 --skip-proof`, with about 100 MB on a node, on idle machines. Each figure is one run.

| Case | a10462f, at size 0.05 | Now | Target |
|---|---|---|---|
| `compacted`: fetched ÷ missing | 132, 95 | 0.79 | 2 |
| `past-barrier`: fetched ÷ missing | 16; 19 at size 0.2 | 2.15. Two earlier runs gave 1.35 and 1.48, with a count that could miss the last bytes | 2 |
| `past-barrier`: read by the sources | 19 MB of 26 | 93 MB of 104 | |
| `rot`: written ÷ stored | 1 | 0.021, 0.024 | 0.1 |

The missed rows of `past-barrier` span half an hour, so rounding to quarter-hours can by itself add half as much again.

Sifting saves the network and the receiver's disk. The sources still read the whole part. It gains nothing for a backfill of new series over the same
hours, or when late rows are spread over more than half of the day.
