# What the fixes since d3e39d4 cost

Each page in [`bugs`](bugs) gives its own fix's cost, most of them by reasoning. These were measured.

## Speed

d3e39d4 and d4ab158 ran in turn, three times each, on an idle machine with 32 cores (AMD EPYC). This is the easy case: one tenant, large requests and one day.

```sh
stemma bench ingest --cpus 0-7
stemma bench heal --fault kill --backlog 1000 --span 10 --skip-proof --cpus 0-7 --seed 7071
```

| | d3e39d4 | d4ab158 |
|---|---|---|
| Thousand rows for each CPU-second | 738, 851, 828 | 880, 825, 782 |
| Writes' p99, ms | 3.05, 2.77, 2.95 | 3.15, 3.23, 3.60 |
| A query of one series, ms | 0.72, 0.75, 0.79 | 0.81, 0.78, 0.81 |
| A wide `rate`, ms | 120, 111, 122 | 118, 116, 142 |
| Million rows exported a second | 21.6, 24.2, 22.7 | 26.2, 24.0, 22.5 |
| Heal, s | 0.47, 0.36, 0.42 | 0.36, 0.36, 0.41 |

Two medians lie outside the old range: writes' p99 is a tenth higher, and a query of one series takes 8% longer. Neither was traced to a fix.
Many tenants, long histories and large fleets were not measured.

The hard case is a long window over pairs, since each window is now joined by itself. A day's graph of `rate(x[1d])` over 60 pairs that miss 2% of their scrapes
took 18.5 s, from 0.2 s, in one run on a busy machine.

## Availability

Rules 14 and 15 of the [guarantees](../docs/guarantees.md#who-may-vouch) refuse answers that used to be given on trust. Over the simulator's seeds 1 to 200,
just before and after those rules, the queries served fell from 91.0% to 86.3%, and the writes from 92.9% to 90.9%. Doubts that were accepted or narrowed rose from 27 to 63.
A seed's storm differs between commits, so the two runs met other faults. With storms that also put control's disks back, seeds 1 to 500 serve 81.0% of queries and 88.5% of writes.
