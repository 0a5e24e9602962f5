# A command for each healing target

The targets for dense heals, a lost zone, a dead machine and the cost of a row came from studies that used patched drivers and shell
scripts. Some of their figures came from lines that were added to the server's log, so they could not be taken on a release.
Now one `stemma bench` command measures each row, on any build from f018b79c on. Name the build with `--binary`, and take turns with new values of `--seed`.
[The manual](../docs/benchmarks.md) explains the figures.

## From a target to its command

The baselines are single runs of f018b79c at reduced size, on eight cores of a machine that was busy with other work. They show that the commands
work, and are no basis for a comparison. No answer was wrong. A ratio is p99 ÷ calm, for writes and then for queries.

### Dense heals

DENSE stands for `stemma bench heal --dense --node-cores 4 --window 6s --skip-proof --check-rows 200000`. The baselines are of a quarter of the size:
`--series 1875000 --live 93750 --writes 500 --queries 400 --requests 500 --node-cores 2 --node-flag=--memory-bytes=6GiB --after 20s`. Their calm p99s were 8 to 12 ms.

| Target | Command | Figure | Baseline |
|---|---|---|---|
| Three copies after 300 M missed rows | DENSE | `heal_seconds` | 3.3 s for 75 M |
| After a minute's outage | DENSE `--away 1m --backlog 0` | The same | 3.7 s |
| After four hours | DENSE `--missed 4h` | That, and `share_of_plain_copy_rate` | 4.6 s and 10%, for one hour |
| p99 until warm | DENSE `--fault kill`, `pause` or `wipe` | `until_warm_*_p99_over_calm` | Kill: 1.3 and 1.2. After the minute: 3.1 and 3.2 |
| Warm after a restart | The same; DENSE `--away 1s --backlog 0` for a bare restart | `warm_seconds` | 12 s after each of those two |
| Rolling restart | DENSE `--fault roll` | `until_warm_failed`, `until_warm_*_worst_p99_ms` | None failed; 51 and 5,288 ms, with `--backlog 16` |
| Capped disks | DENSE `--disk-rate 150MB` | `heal_seconds`, and the rest | A wipe: 4.3 s, warm in 22 s; 1.4 and 1.4 |
| Capped links | DENSE `--mbit 1200` | The same | A pause: 4.1 s, warm in 15 s; 2.6 and 2.6 |
| The proof during the replay | DENSE with `--early-proof` in place of `--skip-proof` | `wiped_after_seconds`, `proven_rows` | A build of 0.8.0, at an eighth: wiped 0.1 s after three copies |
| The reference heal | `stemma bench heal --backlog 1000 --span 10 --before 10 --window 4s --requests 1000 --pooled --node-cores 4 --skip-proof --check-rows 200000 --tenants 200` | `heal_seconds`, `write_p99_over_calm` | 0.89 s for a fifth of the rows; 1.1, of a calm of 24 ms |
| The messy case | `stemma bench recover cells --tenants 2000 --live 400000 --queries 1000 --node-cores 4 --hold 15m --neighbour 200MB` | `away_*` and `healing_*_worst_p99_over_calm` | A fifth of the load, one minute and 100 MB/s: 3.3 s; up to 26 while away, and 6.1 in the heal |
| The calm | DENSE | `calm_*_p99_ms`, `calm_rows_per_cpu_second` | 46,000 to 52,000 rows |

### A lost zone

ZONE stands for [the manual's command](../docs/benchmarks.md#a-lost-zone), less its `--busy`. The baseline had six nodes of one core, 2.25 M series, `--busy 0.4` and a cut of one minute.

| Target | Command | Figure | Baseline |
|---|---|---|---|
| Survivors' CPU | ZONE `--busy 0.4` | `cut_` and `return_survivors_worst_cpu_over_calm` | 1.68 and 1.72 |
| Every kind's p99 | The same | `event_*_worst_p99_over_calm` | The largest tenant: 4.3 and 7.7. Others: 2.8 and 3.1 |
| Everything is served | ZONE `--busy 0.55` | `refused`, `failed` | None, at 40% |
| At 70% busy | ZONE `--busy 0.7` | `ingest_saved_share`, `event_*_refused`, `event_*_failed` | Not run |
| Three copies after the return | ZONE `--busy 0.5` | `three_copies_seconds` | 20 s, at 40% |
| Queries that queue | `stemma bench fleet zone-cut --node-cores 1 --live 720000 --queries 1080 --sticky --calm 15s --hold 40s --days 3 --verify 0.002` | `calm_query_p99_ms`, `event_*_query_unrefused_worst_p99_ms` | Not run |
| Beside a flood of writes | `stemma bench fair burst --node-cpus 0-3/4-7/8-11` | `write_` and `query_p99_over_calm` | 8.5 and 6.4, in 3 s on shared cores |
| 1,000 small nodes | `stemma bench fleet zone-cut --nodes 1000 --busy 0.4 --days 0 --verify 0.05 --node-flag=--memory-bytes=256MiB` | `refused`, `failed`, `slowest_status_seconds` | Not run. Six nodes' slowest status took 1.4 s |

That ratio of CPU is below the 2.1 to 2.8 that a study saw. `--busy` had raised the rate 2.4 times, so each series came every 6 s, and there were half as many. That probably
hides the work that is done once for each series. So choose `--series` and `--live` to need a `load_factor` near 1.

### A dead node

DEAD stands for `stemma bench recover dead-node --node-flag=--memory-bytes=1GiB --node-flag=--keep-log=30s`.

| Target | Command | Figure | Baseline |
|---|---|---|---|
| From death to three copies | `stemma bench recover dead-node --nodes 6 --size 0.02 --disk-rate 150MB` | `death_to_three_copies_seconds` | 904 s, of which 899 were the wait, at `--size 0.01` |
| Speed on 60 nodes | DEAD, with `--hold 1m` to spare an older build's wait | `disk_speeds`, `busiest_receiver_over_mean` | 12 nodes: 2.29, of a roofline of 2.31; 1.01 |
| p99 meanwhile | DEAD `--queries 500` | `healing_*_worst_p99_over_calm` | 2.5 to 7.5, from a few hundred requests |
| Speed on 400 nodes | `stemma bench watch --lost`, [on many machines](fleet-on-many-machines.md#the-commands) | `disk_speeds`, and each receiver's share | Not run |

Two targets have no command. The speed in an aged fleet is the planner's, and needs no processes. A machine of several nodes cannot be described to f018b79c, and later builds have `stemma bench recover dead-machine`.

### The cost of a row

| Target | Command | Figure | Baseline, at full size |
|---|---|---|---|
| Rows for a CPU-second | `taskset -c 4-7 stemma bench fleet cost --cpus 0-3 --sticky` | `rows_per_node_cpu_second`, and the last line's p99s | 103,000; 21, 10 and 11 ms. The study had 96,000; 21, 9 and 12 |
| With few queries | The same with `--queries 10` | The same | Not run |
| Round robin ÷ sticky | The same without `--sticky` | The same | 76,000, or 0.74 |
| Small requests | `stemma bench ingest small-requests` | `rows_per_cpu_second` | Run only at `--scale 0.03` |
| An alert | `stemma bench rules --calm-only` | `cpu_us_per_evaluation`, which is the mean of five kinds of rule | Run only with 200 tenants |

## When a node is warm

f018b79c says nowhere that it is warm, and a new metric would not be in that build.

| Option | Verdict |
|---|---|
| Its own clients are served well, as in `useful_seconds` | That was 0.1 s in a heal whose node was cold for 12 s, since a cold node passes its requests on. |
| Its replay has ended | That leaves out the label index, and would not fit a node that warms up cell by cell. |
| It scans its part of the pages again | **Chosen.** It is what being cold changes for the peers, and every build counts pages. |

A look has too few queries to be judged alone. So the benchmark adds up how far each node is below 90% of the mean, and takes the time at which that sum was highest.

A build that logged the end of `Node.warmUp` checked this. After a kill, that came about 10.5 s after the start, a node stays cold for up to 2 s more, and the benchmark said 11.8 s.
In a rolling restart it said 7.9 s, where the log said about 10. All three nodes were cold at once, so each read for itself. That is why the worst ten seconds of a roll are sought for longer.

## Where the time goes

The kernel's delay accounting would give the time on disk exactly, but it is off unless the whole machine turns it on. So the benchmark samples the states of the nodes' threads.
Bytes sent come from each socket's `TCP_INFO`, because `/proc/PID/io` mixes sockets with files. Its `write_bytes` was dropped: four nodes that took 360,000 rows a second were said to write 9 GB in 20 s.
The likely cause is that a small append counts as a whole large folio.

| Heal | Half, 90% and all receivers done, s | Receivers: computing; on disk; waiting | Sources | Sent by the sources |
|---|---|---|---|---|
| A dead node among 12, on disks of 3 MB/s | 8.7, 8.7, 8.7 | 26%; 94%; 2% | 35%; 9%; 63% | 89 MB, for 58 fetched |
| A zone of two nodes returns | 13, 20, 20 | 28%; 5%; 70% | 79%; 9%; 14% | 398 MB, for 135 fetched |

So the first is bound by the receivers' disks. In the second the receivers wait while the sources compute, as the study's profiles had shown.

## What went wrong

- **`fleet cost` first gave each tenant senders of its own,** as the other scenarios do. The first scrape then swamped the four cores, and f018b79c had not recovered after 135 s: it refused or failed a third of the queries,
  made 30 stand-ins, and saved 47,000 rows a CPU-second. Round robin was swamped too. With the study's 100 shared senders the same load kept the cores 48% busy. That is a backlog that outlasts its cause.
- **A dead node's time sheet began with the first status that showed the rebuild.** That status took seconds, and 82% of the bytes had been copied by then. The clock now starts at the call before it.
- **Thirty nodes with the default memory budget** outgrew 40 GiB while the history was written, and took 14 GB of disk for at most 200 M rows. So the commands above give a budget, and the 60 nodes have 230 MB each and not 1 GB.
  Their rebuild will take about 7 s, so `--fit` or a larger `--series` is needed to tell its start from its speed.
- **A rebuild's roofline** was two thirds of the zone's disks. It is now the 77% that the budget leaves, so older figures of `share_of_roofline` are 1.15 times as high.
