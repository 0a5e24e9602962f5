# Pooling heals for a p99

## The problem

The reference heal takes half a second. At 50 writes a second, its p99 was the slowest of 100 requests, and most of those fell after the heal,
because the window was stretched to 2 s. Nodes and load shared cores, and clients never used the node that returned. Four runs of one build gave
ratios from 3.7 to 9.2, which is too wide to steer by.

## What was chosen

`--pooled` is a mode of the benchmarks that existed, and [the manual](../docs/benchmarks.md#pooled-heals) has its steps.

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

In the later build's `cells`, queries through the node that had returned had a p99 of 410 ms, against 52 ms in 0.6.0. That has not been repeated or explained.

The larger benchmarks have no baseline yet. These runs of 0.6.0 were disturbed or cut short:

| Run | What was seen |
|---|---|
| `fleet zone-cut`, 12 nodes of one core, 24% busy | It shared the machine with the next run, and the host was short of CPU. The calm write p99 was 400 to 500 ms, so the ratios mean nothing. 46 requests failed, and three copies took 4.5 s. |
| `lost-disk --size 0.5 --uneven 0.1 --slow-receiver 0.33` | 78 MB took 138 s, which is 25% of the roofline. The slow receiver fetched 7.8 MB of it, with nine receivers possible. The ETA's median error was 1.6, and its worst 52. The proof was stopped before it ended. |
| `heal --dense` | The calm did not settle, the backlog went in at 3 M rows a second, and the heal took 4.0 s. It was stopped after 450 s, before it reported any p99. |
| `fleet zone-cut --nodes 100` | The load reached 48% of 24 cores. It was stopped before the cut. |
