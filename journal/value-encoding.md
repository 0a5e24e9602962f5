# Samples are bit-packed decimal integers

## Problem

Bytes a row decide how long a heal takes, since repair copies blocks. Decoding speed decides the largest queries. The mark
to beat was VictoriaMetrics' 1.06 bytes a row for samples and 1.64 with its index (from the design study), and values had to
round-trip bit for bit.

## Options

Times and values only, for 30,000 series of 264 rows from the reference workload, on one core of a shared AMD EPYC
virtual machine. One run each; times vary by about a third.

| Encoding | Bytes a row | Encode, ns a row | Decode, ns a row |
|---|---|---|---|
| Prometheus XOR chunks | 2.06 | 51 | 19 |
| Parquet, delta times, plain values, zstd | 1.86 | 55 | 12 |
| Parquet, delta times, byte-stream-split values, zstd | 1.62 | 33 | 13 |
| **Decimal integers, bit-packed** | **1.01** | **23** | **4.3** |
| The same, then zstd on each block | 0.96 | 34 | 4.7 |

XOR and zstd are `BenchmarkRivals` in commit ccc4f59. Parquet was parquet-go v0.32.1 in a throwaway module, with a
delta-encoded series number as a third column, decoding pages without building rows.

## Decision

Bit-packing without zstd. zstd saves 5% and decodes quickly, but adds half to the cost of every flush and merge, and a query
for one series would have to expand a whole block.

A page guesses its number of decimal places from six values, and stores whatever the guess misses as a correction to the
float's bits. A wrong guess therefore costs bytes, never exactness. That one rule covers stale markers, −0 and counters summed
in floating point.

Labels are a dictionary per label position, with fixed-width references. Only the dictionaries go through zstd. One series'
name can be read or compared without building the others', which a merge does for all inputs but one.

Start timestamps and native histograms are opaque bytes beside the value, run-length coded and then compressed. The reference
workload has none, so there was nothing to measure a column encoding of histograms against.

## Wrong guesses

- The aim for encoding was about 10 ns a row. It is 23, and a whole part of 25 rows a series takes 83 to 103, because each
  series costs about 2 µs whatever its length. A profile puts 36% of that on the first touch of the series' labels and
  times, 21% on the dictionaries and 15% on zstd. Flushing less often helps more than a faster codec would.
- The workload is synthetic, with perfectly regular scrapes. Real timestamps jitter, and will cost more.
