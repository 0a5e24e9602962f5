# Pooling heals for a p99

## The problem

The reference heal takes half a second. At 50 writes a second, its p99 was the slowest of 100 requests, and most of those fell after the heal,
because the window was stretched to 2 s. Nodes and load shared cores, and clients never used the node that returned. Four runs of one build gave
ratios from 3.7 to 9.2, which is too wide to steer by.

## What was chosen

`--pooled` is a mode of the benchmarks that existed, and [the manual](../docs/benchmarks.md#heal) has its steps.

| Question | Chosen | Not chosen |
|---|---|---|
| How to repeat a kill | Send a new backlog each time. That costs 40 s for 300 M rows. | Restoring the node's old disk is quick, but it is another fault: the node is suspect, and its peers have merged what it missed. |
| How to get 2,000 writes a second | Cut the same rows into small requests, and join those again for the backlog | Small requests for the backlog too would change the parts that are healed. |
| How to make cores busy | Speed up the real load until they are | A process that only spins would never meet the node's run queue, locks or collector. |
| Which nodes are 80% busy | Those that stay, with all the clients | Three nodes at 80% would be two at over 100% once one is gone, whatever the heal did. |
| When a request's time begins | When it was due | Counting from the timer's waking hides a stall in the load. The price is about 1.3 ms at the p99 of every figure below, which lowers the ratios. |

## What went wrong

- The first calm of `wipe` came after the backlog. Its merges left the cores 46% busy and the p99 at 10.6 ms, against 33% and 4.3 ms before a kill. The calm now comes first.
- Waiting until no bytes were left to hand over took 84 s between two heals of a small fleet, and did not end on capped disks. The pool waits for `converged` instead.
- A receiver that had a third of the cap from the start was evicted as slow before any fault. It is now slowed only for the rebuild.
- A wiped node is not ready until its heal ends, so almost no request goes through it. `--admit serving` measures those clients.

## Beside the release, three times

**The later build is not worse in `cells`.** A [single run](#first-figures) of 3b9d1877 had a query p99 of 410 ms through the node that had returned, against 52 ms in 0.6.0.
Repeated, bfa643cf gave 32, 37 and 43 ms, and 0.6.0 gave 39, 168 and 36 ms. That p99 is about the fifth slowest of 350 to 500 queries, so one short stall can set it, and the release has
such outliers too. Noise is the likely explanation. But 3b9d1877 itself was not run again, and bfa643cf also has [three changes for the clients' tail](clients-tail.md), so a fault that has since gone is not ruled out.

The builds took turns on a virtual machine with 32 AMD EPYC cores that ran nothing else, with no warm-up. The nodes shared one disk, and bfa643cf was the driver for both.
To save time, `cells` pooled half the usual requests and read back a tenth of the usual rows. No request failed, and no answer was wrong.

```sh
stemma bench recover cells --pooled --node-cores 4 --size 0.4 --requests 1500 --check-rows 5000000 --binary BUILD
stemma bench recover parts --pooled --node-cores 4 --size 0.34 --binary BUILD
```

Latencies are p99s in ms: in the heal, in the calm, and their ratio. A run's time is that of its median heal, or of the slower of two. A difference counts only if the medians are further apart
than the release's range is wide, and such medians are in bold. Three runs give only a rough range.

### `cells`

A run's heals had 3,100 to 4,600 writes and 1,500 to 2,300 queries. Of those, 695 to 1,005 writes and 345 to 502 queries went through the node that had returned.

| Build | Run | Heals | Time, s | Share of a plain copy | Writes | Queries | Through the returned node: writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 2 | 0.815 (0.748 to 0.815) | 1.93% | 38.3, 4.46, 8.6 | 29.7, 3.56, 8.3 | 45.6 | 38.8 | 14,833 |
| | 2 | 3 | 0.803 (0.63 to 0.83) | 2.01% | 57.2, 4.25, 13.5 | 45.9, 3.25, 14.1 | 76.6 | 168.1 | 15,701 |
| | 3 | 3 | 0.790 (0.61 to 0.91) | 1.93% | 32.5, 4.09, 7.9 | 26.1, 3.15, 8.3 | 36.4 | 36.4 | 15,402 |
| | Median | | 0.803 | 1.93% | 38.3, 4.25, 8.6 | 29.7, 3.25, 8.3 | 45.6 | 38.8 | 15,402 |
| bfa643cf | 1 | 3 | 0.822 (0.58 to 0.88) | 2.37% | 29.6, 4.18, 7.1 | 25.3, 3.86, 6.6 | 34.8 | 32.1 | 14,403 |
| | 2 | 3 | 0.718 (0.69 to 0.86) | 2.23% | 24.8, 4.02, 6.2 | 26.1, 3.17, 8.2 | 51.6 | 37.1 | 15,939 |
| | 3 | 3 | 0.689 (0.67 to 0.78) | 2.25% | 32.8, 4.18, 7.9 | 33.0, 3.52, 9.4 | 50.4 | 43.2 | 14,670 |
| | Median | | **0.718** | **2.25%** | 29.6, 4.18, 7.1 | 26.1, 3.52, 8.2 | 50.4 | 37.1 | 14,670 |

No latency differs by enough to count. The heal is 11% shorter, which passes the test but is weak evidence: single heals of either build took from about 0.6 to 0.9 s.

### `parts`

Each run pooled three heals, with at least 7,000 writes and 3,500 queries. A wiped node is not ready until its heal ends, so only the release's third run sent anything through it:
three writes and two queries, with p99s of 2.5 and 3.4 ms.

| Build | Run | Time, s | Share of a plain copy | Writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 1.22 (1.21 to 1.26) | 27.1% | 22.1, 5.45, 4.1 | 13.4, 4.42, 3.0 | 13,421 |
| | 2 | 1.21 (1.14 to 1.25) | 32.3% | 24.5, 5.00, 4.9 | 14.6, 4.52, 3.2 | 13,641 |
| | 3 | 1.29 (1.25 to 1.39) | 27.7% | 29.5, 3.99, 7.4 | 15.0, 4.44, 3.4 | 14,108 |
| | Median | 1.22 | 27.7% | 24.5, 5.00, 4.9 | 14.6, 4.44, 3.2 | 13,641 |
| bfa643cf | 1 | 1.16 (1.15 to 1.23) | 32.6% | 13.2, 5.81, 2.3 | 9.66, 6.39, 1.5 | 14,568 |
| | 2 | 1.34 (1.24 to 1.39) | 31.1% | 16.4, 4.29, 3.8 | 10.4, 4.21, 2.5 | 14,199 |
| | 3 | 1.18 (1.15 to 1.20) | 39.6% | 22.3, 4.07, 5.5 | 11.8, 3.90, 3.0 | 14,065 |
| | Median | 1.18 | 32.6% | **16.4**, 4.29, 3.8 | **10.4**, **4.21**, **2.5** | 14,199 |

In the heal, the write p99 is a third lower, which passes the test narrowly, and the query p99 is 29% lower. The calm's query p99 passes too, but the later build's own runs lie on both sides of the release's,
so that is no gain to rely on, and its slow first calm flatters the ratio of 1.5. The heal's time and the CPU for a row did not measurably change.
The calm write p99 of 8 ms [that was seen twice before](clients-tail.md#what-they-gain) did not return. The full size has not been repeated.

## First figures

These are single runs on a 32-core machine with one shared disk, so a difference between the builds may be noise. The driver was 3b9d1877, or 62f449ca for the
last row, and the later build is 3b9d1877. Nodes had four cores each, or two in `zone-return`. No request failed, and no answer was wrong. Times are p99s in ms: in the heal, in the calm, and their ratio.

| Case | Build | Heals | Median, s | Share of a plain copy | Writes | Queries | Calm rows per CPU-second |
|---|---|---|---|---|---|---|---|
| Kill, `--backlog 1000 --span 10` | 0.6.0 | Stopped at a limit of 270 s | | | | | |
| | Later | 4 | 0.95 (0.56 to 1.6) | 29% | 27, 4.3, 6.2 | 25, 4.4, 5.7 | 24,900 |
| Wipe, the same, with the flattering calm | 0.6.0 | 8 | 0.45 (0.36 to 0.52) | 49% | 56, 10.6, 5.3 | 54, 10.1, 5.4 | 17,600 |
| `parts` | 0.6.0 | 1 | 3.1 | 34% | 59, 5.1, 11.5 | 27, 4.7, 5.9 | 13,400 |
| | Later | 1 | 3.9 | 27% | 143, 6.6, 22 | 46, 6.4, 7.2 | 11,900 |
| `cells --size 0.4` | 0.6.0 | 5 | 0.80 (0.65 to 0.99) | 2.6% | 47, 8.3, 5.6 | 32, 4.4, 7.3 | 15,200 |
| | Later | 4 | 0.85 (0.58 to 0.92) | 1.7% | 58, 4.4, 13 | 223, 3.4, 66 | 15,300 |
| `zone-return --size 0.1` | 0.6.0 | 1 | 3.6 | 72% of the disk's cap | 28, 4.8, 6.0 | 29, 4.7, 6.2 | 9,100 |
| Kill, `--backlog 300 --span 10 --busy 0.8`, which reached 74% at 4.0 times the load | 0.6.0 | 1 | 0.77 | 8.8% | 97, 18, 5.4 | 1,169, 19, 62 | 54,800 |

The later build looks worse here in `cells` and `parts`. Neither showed [when bfa643cf was run three times](#beside-the-release-three-times), though that had `parts` at a third of this size.

The larger benchmarks have no baseline yet. These runs of 0.6.0 were disturbed or cut short:

| Run | What was seen |
|---|---|
| `fleet zone-cut`, 12 nodes of one core, 24% busy | It shared the machine with the next run, and the host was short of CPU. The calm write p99 was 400 to 500 ms, so the ratios mean nothing. 46 requests failed, and three copies took 4.5 s. |
| `lost-disk --size 0.5 --uneven 0.1 --slow-receiver 0.33` | 78 MB took 138 s, which is 25% of the roofline. The slow receiver fetched 7.8 MB of it, with nine receivers possible. The ETA's median error was 1.6, and its worst 52. The proof was stopped before it ended. |
| `heal --dense` | The calm did not settle, the backlog went in at 3 M rows a second, and the heal took 4.0 s. It was stopped after 450 s, before it reported any p99. |
| `fleet zone-cut --nodes 100` | The load reached 48% of 24 cores. It was stopped before the cut. |
