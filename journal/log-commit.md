# Making a commit cost one short fsync

**Problem.** A write waits for two nodes' commits, so its latency is a commit's. Two things made that longer than the disk needs.

All figures are from a 32-core AMD EPYC virtual machine that other jobs were using, on ext4 without a journal.

## Growing the file

An append changes the file's size and allocates blocks, so its sync writes metadata too. A scratch program took turns among five
files, with 2,000 commits of 12 kB to each:

| | Median, µs | p99, µs | CPU, µs |
|---|---|---|---|
| Append, `fsync` | 593 | 1,725 | 244 |
| Append, `fdatasync` | 582 | 1,661 | 243 |
| `fallocate`, `fdatasync` | 470 | 1,495 | 195 |
| Zeros written first, `fsync` | 287 | 635 | 126 |
| Zeros written first, `fdatasync` | 274 | 672 | 119 |

`fallocate` and `fdatasync` were the expected cures, and did little. The first write to an allocated block still changes metadata.
`fdatasync` stays because it should spare a journal commit where there is a journal; that was not measured.

So the committer writes up to 1 MiB of zeros ahead, just after it has acknowledged a group. The log's bytes are written twice, and
they are only about 6 a row. `BenchmarkAppend`, three alternating runs each:

| | Median, µs | p99, µs |
|---|---|---|
| Appending (cf4e245) | 651, 588, 643 | 1,333, 5,482, 1,551 |
| Zeros ahead, in writes of 16 KiB | 266, 324, 212 | 966, 807, 890 |
| Zeros ahead, in one write (e11ccd3) | 228, 333, 208 | 751, 1,001, 771 |

Small writes of zeros were meant to avoid large pages in the kernel's cache. They made no difference. Reusing old segments would
need no zeros, but the first segments after a start could not gain, and it was not built.

## Queueing behind a part

A part's `fsync` hands the disk all of it at once, and commits wait behind that. The scratch program committed every 4 ms while
another process wrote three files of 128 MiB. Three runs each:

| Parts are written back | Commit p99, ms | Slowest commit, ms | The part's own sync, ms |
|---|---|---|---|
| At their `fsync` | 26.9, 2.3, 4.7 | 54, 33, 42 | 47, 38, 43 |
| Each MiB, by `sync_file_range` (1d62b35) | 1.0, 0.8, 4.6 | 2.3, 0.9, 6.8 | 0, 0, 1 |

The call only starts the writing; durability still comes from `fdatasync`. It also overlaps copying with the disk, which took
`BenchmarkInstall` (500 MB) from 0.34 and 0.42 s to 0.21 s twice.

## After a failed fsync

Linux may mark the pages clean, so a second `fsync` succeeds without writing them. The running node therefore moves to a new file and
records the old one's length. A node killed before that reads those pages from the cache at its next start, so a start writes the
bytes past the last mark again before it syncs them. `TestWhatAStartHoldsIsDurable` has the story.
