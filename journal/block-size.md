# Blocks are 64 KiB

## Problem

A block is the unit of damage, of repair and of a cold read. Small blocks repair and read less. Large ones share more
labels and make shorter footers. Sixteen flipped bytes had to cost under 2 MB of repair.

## Options

One part of 300,000 series of 264 rows, by `BenchmarkBlockSize` in `internal/storage/part`, on a shared AMD EPYC virtual machine.
The last column is arithmetic.

| Block, KiB | Bytes a row | One uncached series, µs | All labels, ns a series | Scan, ns a row | 16 bad blocks, MB |
|---|---|---|---|---|---|
| 8 | 1.226 | 33 | 1,172 | 3.9 | 0.13 |
| 16 | 1.178 | 35 | 1,021 | 4.3 | 0.26 |
| 32 | 1.147 | 70 | 867 | 3.7 | 0.52 |
| **64** | **1.124** | **88** | **731** | **3.4** | **1.05** |
| 128 | 1.108 | 135 | 572 | 3.6 | 2.1 |
| 256 | 1.096 | 259 | 595 | 3.6 | 4.2 |
| 1,024 | 1.080 | 666 | 426 | 4.6 | 16.8 |

## Decision

64 KiB is the largest size that meets the repair target, and it is within 4% of the smallest file. 16 KiB would make a cold
one-series read 2.5 times as fast for 5% more bytes, but alerts read the same blocks again and again from the cache, and on S3
a request's latency dwarfs either.

## Wrong guess

Scan speed was expected to favour large blocks. It does not depend on the size, because samples are paged by series and
a scan reads 1 MiB at a time.
