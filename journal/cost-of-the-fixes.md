# What the fixes since d3e39d4 cost

Each page in [`bugs`](bugs) gives its own fix's cost, most of them by reasoning. These were measured.

## Speed

d3e39d4 and cb733af ran in turn, three times each, on an idle machine with 32 cores (AMD EPYC). This is the easy case: one tenant, large requests and one day.

```sh
stemma bench ingest --cpus 0-7
stemma bench heal --fault kill --backlog 1000 --span 10 --skip-proof --cpus 0-7 --seed 7071
```

| | d3e39d4 | cb733af |
|---|---|---|
| Thousand rows for each CPU-second | 705, 745, 780 | 746, 767, 807 |
| Writes' p99, ms | 3.35, 3.28, 3.38 | 3.01, 3.36, 3.07 |
| A query of one series, ms | 0.71, 0.98, 0.66 | 0.73, 0.76, 0.74 |
| A wide `rate`, ms | 131, 138, 124 | 132, 133, 127 |
| The same, the first time | 150, 137, 126 | 160, 157, 166 |
| Million rows exported a second | 21.5, 22.9, 23.6 | 23.5, 23.5, 21.4 |
| Heal, s | 0.43, 0.47, 0.53 | 0.41, 0.50, 0.34 |

One median is worse than the old range: the first wide `rate` takes a sixth longer. It was not traced to a fix. An earlier comparison, with d4ab158,
had writes' p99 a tenth higher and a query of one series 8% slower.

69c1536 then ran beside d3e39d4 in the same way, for ingest alone:

| | d3e39d4 | 69c1536 |
|---|---|---|
| Thousand rows for each CPU-second | 621, 733, 700 | 716, 675, 712 |
| Writes' p99, ms | 3.45, 3.38, 2.70 | 2.88, 3.20, 3.19 |
| A query of one series, ms | 0.80, 0.86, 0.75 | 0.76, 0.86, 0.83 |
| A wide `rate`, ms | 144, 139, 127 | 137, 138, 132 |
| The same, the first time | 142, 154, 162 | 143, 164, 169 |
| Million rows exported a second | 20.8, 22.5, 21.1 | 23.2, 22.6, 19.1 |

ad64dce6 ran ingest beside d3e39d4, and c05d74ad ran the heal, in the same way:

| | d3e39d4 | ad64dce6, c05d74ad |
|---|---|---|
| Thousand rows for each CPU-second | 650, 713, 800 | 711, 751, 801 |
| Writes' p99, ms | 3.04, 4.82, 2.98 | 3.73, 3.43, 3.18 |
| A query of one series, ms | 0.76, 0.99, 0.76 | 0.77, 0.69, 0.88 |
| A wide `rate`, ms | 117, 132, 121 | 132, 121, 121 |
| The same, the first time | 141, 176, 113 | 165, 141, 126 |
| Million rows exported a second | 21.6, 22.6, 23.6 | 21.5, 24.0, 25.0 |
| Heal, s | 0.39, 0.47, 0.44 | 0.38, 0.37, 0.39 |
| Writes' p99 during the heal, ms | 26, 16, 17 | 12, 21, 18 |
| Queries' p99 during the heal, ms | 41, 29, 42 | 59, 49, 46 |

Queries during a heal are slower. A second comparison, with ad64dce6, gave 42, 41, 41 against 86, 50, 83 ms. That was not traced to a fix.

b16e1dee ran ingest once more, on a noisier host:

| | d3e39d4 | b16e1dee |
|---|---|---|
| Thousand rows for each CPU-second | 512, 785, 771 | 633, 678, 725 |
| Writes' p99, ms | 5.43, 4.52, 4.04 | 6.70, 6.94, 4.16 |
| A query of one series, ms | 0.88, 0.84, 0.69 | 1.02, 0.93, 0.87 |
| A wide `rate`, ms | 193, 142, 129 | 122, 146, 145 |
| Million rows exported a second | 22.0, 22.3, 23.5 | 19.5, 24.8, 22.1 |
| Scrub, MB/s | 738, 629, 714 | 513, 576, 597 |

The medians of writes' p99, of one series and of the scrub are worse than the old range. That was not traced to a fix.

Many tenants, long histories and large fleets were not measured.

The hard case is a long window over pairs, since each window is now joined by itself. A day's graph of `rate(x[1d])` over 60 pairs that miss 2% of their scrapes
takes 7 s, from 0.2 s, in one run on a busy machine. Over pairs of native histograms, `rate(h[6h])` was 55 times slower in one run. Most of that has [since been removed](bugs/pair-long-window-slow.md).

## Availability

Rules 14 and 15 of the [guarantees](../docs/replication.md) refuse answers that used to be given on trust. Over the simulator's seeds 1 to 200,
just before and after those rules, the queries served fell from 91.0% to 86.3%, and the writes from 92.9% to 90.9%. Doubts that were accepted or narrowed rose from 27 to 63.
A seed's storm differs between commits, so the two runs met other faults. With storms that also put control's disks back, seeds 1 to 500 serve 81.0% of queries and 88.5% of writes.

## The fixes of 0.7.1

`stemma bench heal --fault kill --backlog 150 --before 10 --span 10`, on 32 idle cores, in three alternating runs. Each served every request while the node healed, and proved all 49,854,000 rows.
The p99s rest on only 100 writes and 400 queries. The time of the heal itself was not kept.

| Figure | dc5bc7ff | ab6a9ebe |
|---|---|---|
| The whole run, in seconds | 26.9, 26.2, 26.6 | 27.0, 26.2, 26.2 |
| Thousand rows for a CPU-second | 840, 932, 879 | 898, 925, 846 |
| p99 of writes while healing, in ms | 5.3, 3.3, 5.3 | 10.7, 5.0, 6.9 |
| p99 of queries while healing, in ms | 4.2, 3.7, 4.2 | 6.7, 3.7, 5.2 |

Plain `stemma bench heal` then ran in two sets of three alternating runs, on a host that others kept busy. Each served every request, and proved every row.
The p99s swung tenfold or more with the host's load on both builds, so they show nothing.

| Figure | dc5bc7ff | 21342ee4 | dc5bc7ff, later | 35676615 |
|---|---|---|---|---|
| The heal, in seconds | 0.36, 0.30, 0.37 | 0.28, 0.19, 0.46 | 0.57, 0.42, 0.87 | 0.43, 0.75, 0.83 |
| Thousand rows for a CPU-second | 618, 680, 474 | 510, 664, 487 | 437, 534, 327 | 511, 383, 273 |

[Queries](paying-as-a-query-goes.md) and [imports](checking-an-import.md) have their own figures.

## A small heal beside dc5bc7ff

`stemma bench heal --fault kill --backlog 150 --before 10 --span 10 --skip-proof` ran in three alternating pairs on eight cores of a busy machine. The new build is about fa4646b7. Every request was served. The figures of three earlier pairs were not kept.

| Figure | dc5bc7ff | New |
|---|---|---|
| The heal, in seconds | 0.36, 0.19, 0.28 | 0.28, 0.20, 0.31 |
| Thousand rows for a CPU-second | 781, 796, 847 | 743, 907, 933 |
| p99 of writes while healing, in ms | 10.6, 10.5, 20.2 | 25.6, 9.1, 25.3 |
| p99 of queries while healing, in ms | 5.0, 4.7, 6.3 | 5.8, 4.0, 5.7 |
