# Evaluating on the replica

**Problem.** At v0.1.0, `sum by(pod)(rate(x[5m]))` over an hour took 52 ms for 969 series and 3.1 s for 51,000
([baseline](baseline.md)). The targets are 10 ms and 200 ms. The upstream engine runs on one core, takes rows through an iterator,
and holds every series' result before it sums them.

Three nodes, the reference workload, 15 s steps, on a 32-core AMD EPYC machine that other jobs kept 45 to 90% busy. CPU is that of
all three nodes for one query, and time is the median.

| | 969: CPU | time | 51,000: CPU | time |
|---|---|---|---|---|
| The engine, on raw rows (as at v0.1.0) | 97 ms | 85 ms | 4.8 s | 3.9 s |
| Our own loop over series, the engine's `rate` for each window (as at 485b648) | 66 ms | 11 ms | 2.5 s | 294 ms |
| Our own `rate` too (35e6733) | 36 ms | 11 ms | 0.95 s | 170 ms |
| The same, later, with two thirds of the machine idle | 32 ms | 7.0 ms | 0.77 s | 93 ms |

The engine's functions are exported, so the middle row needed no arithmetic of ours, and all functions but three still work that way.
`rate`, `increase` and `delta` earn their own code because they are most of what dashboards ask, and because the engine walks each
window again in search of resets. Ours performs the same float operations in the same order, so the test can demand equal bits.

Not built:

- **One engine per slice of keys.** It would cover native histograms and subqueries, but at the first row's CPU.
- **Thanos's engine.** The design study found that it does not compile against this version of Prometheus.

## What keeps it honest

A partial sum cannot be merged as a set, so it cannot be patched with a remainder. A rolled-up page is therefore used only if the extent
that it read holds everything required on its keys. Otherwise it is thrown away whole, and if no replica can do better, rows are merged
first and go through the same evaluator on the asking node.

The test compares it with the engine on random queries, over rows with resets, stale markers, gaps and two values at one time. It
caught each of these planted bugs: a reset on the window's last sample counted, the 1.1 of extrapolation changed, a window closed on
the left, and a rolled-up page accepted without the coverage check.

## Smaller decisions

- **Shared groups, with a few kept per task.** Keys are hashes, so every slice touches every group, and a table for each task would
  multiply 6 MB by the number of cores. One table with a lock for each group does not, but a bare `sum` would queue on one lock. So
  a task keeps its first four groups to itself. Sums are compensated, which makes their order all but invisible.
- **The answer is printed in parallel.** In process on 8 cores, the query took 187 ms with 1,000 groups and 97 ms with one. The
  1,000 groups are 241,000 floats to print.
- **A quarter of the cores is never lent to scans**, so that writes and alerts do not queue behind a large query.
- **Anything unusual is declined**, and the selector is read again for the engine: histograms, series that could clash once their
  names are dropped, and a mean whose sum overflows. That costs a wasted start, and keeps the engine's warnings and errors exact.
