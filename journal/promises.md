# Checking the promises from outside

The list below was drawn from the design and the manual, not from the code. The [history checker](../docs/history-checker.md) then recorded real
clients while nodes failed. No run lost a saved row, counted one twice, or left one out silently. One run refused too much.

## What is promised

| Promise | Stated in | Checked by |
|---|---|---|
| A 2xx means two synced copies (P1) | guarantees, writing | Two machines lose power while the third is down, and the third is then wiped |
| A saved row outlives all but one copy, and repair discards none (P2, P6) | guarantees | A full export at the end; on one machine, from each zone alone |
| No row counts twice, so a write may be repeated by any protocol (P3) | README, writing | Upper bounds on exports, selectors, and counts and sums on the replicas |
| An answer is whole, refused, or states its gap (P4, P7) | README, querying | Lower bounds on the same, and on series and label calls |
| Replicas agree within 10 minutes (P5) | guarantees | `converged` after each episode, and `verify` |
| Hand-overs, stale shelves and label files change no answer | history, querying | The same bounds, with 60% of writes going to closed days |
| Both values at one time are kept, and tenants stay apart | querying, writing | Every label and value of every answer |
| One node that is away or cannot work costs no request | guarantees, health | 99.9% served under a single fault; on one machine only |
| One wrong clock hides, deletes and rejects nothing | deletion | A machine 400 days ahead, then 3 days behind, with a restart in each |
| `converged` means three copies in three zones | operations | Everything is killed at the first `converged`, and each zone is read alone |

## The runs

Each had 10,000 rows (6,000 on 12 nodes) and 50 queries a second, through all four write protocols, on VMs of 8 cores. Runs on one machine lasted 4 minutes.
From seed 103 on they had `--backfill 0.6`, `--replace-after=4s`, and a day that closed after 70 s. Rows were changing hands in 85% or more of the statuses of each run.

| Commit | Seed | Nodes | Rows saved | Writes served | Queries whole | Slowest convergence | Verdict |
|---|---|---|---|---|---|---|---|
| a96113e | 101 | 6 | 2.5 M | 99.3% | 99.6% | 6 s | Held |
| a96113e | 102 | 9, volumes | 2.3 M | 98.5% | 98.9% | 8 s | Held |
| a96113e | 103 | 9 | 2.4 M | 99.3% | 99.4% | 20 s | Held |
| 948337b | 104 | 6, volumes | 2.4 M | 95.5% | 98.1% | 17 s | Refused too much; see below |
| 948337b | 105 | 7, TLS | 2.3 M | 98.9% | 98.7% | 9 s | Held |
| 948337b | 106 | 12 | 1.3 M | 98.9% | 98.7% | 9 s | Held |
| 948337b | 201 | 9 on three machines | 3.2 M | 96.2% | 96.7% | | Held |
| 83ddde7 | 201 | 9 on three machines | 3.3 M | 98.2% | 98.6% | | Held |
| 23e18ea | 104 | 6, volumes | 2.3 M | 96.3% | 98.7% | 19 s | Held |
| 23e18ea | 105 | 7, TLS | 2.4 M | 98.7% | 98.3% | 13 s | Held |
| 23e18ea | 106 | 12 | 1.4 M | 99.1% | 99.1% | 10 s | Held |

The runs on three machines lasted 6 minutes, with TLS and the default `--replace-after`. Each machine was a zone, with three nodes and a control process. A power
loss dropped unsynced writes, and the seals were removed before the restart. In turn:

1. One machine had a node wiped every 4 s. It lost power amid those rebuilds, seconds after yesterday had closed.
2. A second had its clock set wrong both ways, and then got the same wipes and power loss.
3. The third's nodes were killed. The other two lost power, and the third was wiped, so every row had to come from disks that had lost power.

## What was found

**A move that could not finish was kept.** Control evicted a node that had recovered a second earlier, just as another member was killed.
The leaver counted for nothing, and since it was judged failed the move had three times the usual patience. Its shards refused requests
for 5 s, so 99.33% were served where 99.9% must be. Since 23e18ea such a move is abandoned once a staying member is down. A member that dies within any
move still costs 503s until control misses it. The race did not recur when seed 104 ran again, since the kill came 6 s later,
so only a test of the planner shows the fix.

**The checker had two faults of its own.** The first attempt ran seeds 101 to 103 together on one VM, at a load of 120. All three stalled without converging and were
interrupted, with no wrong answer in their records. The background budget was the first suspect, since it had fallen to 185 kB/s. But 925 dead connections were
queued in the test proxy, each for its own scan of descriptors, so no new one passed. The checker also recorded a node without descriptors as down, while
that node answered the status call.

## Not covered

- Expiry, a change of retention, salvage, `forget`, accepted losses, S3, and upgrades.
- Most clocks being wrong, and partitions between real machines.
- PromQL beyond selectors, counts and sums, and label calls without `match[]`.
- Size: a node held about 10 MB, so rebuilds took seconds.
- A build without its fsyncs was not run, so nothing here shows how surely the power losses would catch one.

## Repeated on a20bde3

`stemma bench history --duration 3m --backfill 0.3` ran once more after the last changes to the product, each on an 8-core machine of its own:
seeds 107, 108 and 109, with 7, 8 and 9 nodes. Every promise held, over 5.3 M saved rows. Power loss was not repeated.

## Repeated after packs, backups, deletion and pairs

No run lost a saved row, counted one twice, or showed a deleted one. Two waits have grown, and are [still open](#still-open).
Runs on one machine shared it with other work, at loads of 85 to 265 on 32 cores, so their times are noisy. 5120513 has the last change to the product.

| Commit | Seed | Nodes | Rows saved | Writes served | Queries whole | Slowest convergence | Verdict |
|---|---|---|---|---|---|---|---|
| c61dad8 | 301 | 6 | 1.8 M | 97.6% | 99.2% | 47 s | Held |
| c61dad8 | 301, to watch status | 6 | 1.5 M | 98.1% | 99.4% | 64 s | Held |
| c61dad8 | 302 | 7, `--backfill 0.6`, `--replace-after=4s` | 1.9 M | 99.97% | 99.9% | 48 s | Held |
| 5a5628b | 77 | 6 on six machines, TLS, `--backfill 0.5` | 1.1 M | 96.1% | 96.3% | 20 s | Held |
| fb29ddd | 303 | 9, TLS, `--backfill 0.3` | 2.5 M | 99.97% | 99.9% | 43 s | Held |
| fb29ddd | 304 | 6, `--replace-after=4s` | 3.1 M | 99.99% | 99.96% | 44 s | Held, but a node was unready for 4.5 minutes |
| 2ca7c9c | 311 | 6 | 1.5 M | 99.9% | 99.9% | 41 s | Held |
| 2ca7c9c | 312 | 8, `--backfill 0.6` | 1.6 M | 98.5% | 99.9% | 50 s | Held |
| 5120513 | 321 | 6, on four cores | 1.5 M | 98.4% | 98.8% | 42 s | Held |
| 5120513 | 322 | 6, on four cores, `--backfill 0.6` | 1.4 M | 98.9% | 99.3% | 79 s | Held |

Seed 77 ran for 200 s with `--replace-after=20s`, and each power loss erased the seals. One node lost power five times: once it came back empty, and its zone's other node
lost power during that rebuild, and once it stayed away for 32 s. Then all six lost power, and then a zone was cut off for 18 s.

### The new promises

The history checker knows nothing of these, so a separate script recorded imports and exports through six nodes, with half of the writes going to closed days.
It ran the commands of the runbooks while it killed, paused and wiped nodes. Each export was compared with the record, row by row. It is not in the repository.
It ran to its end without a violation at fb29ddd, 2ca7c9c and 5120513, with 320,000 to 400,000 rows each time.

| Promise | Stated in | Checked by |
|---|---|---|
| A backup has every row that was saved before it began, once | backup | Eight backups: under each fault, with packs on the disks, with a zone down, and while a tenant was hidden. Seven were restored into clusters of three or four nodes, five of them under a fault |
| A command can be killed and run again | backup | Backups and restores were killed after 0.12 to 0.45 s |
| `--tenant` and `--from` restore just that, and expiry keeps what is used | backup | A restore after each |
| A restore fills a hole | backup, runbooks | All six disks were wiped. Where seals were void, the doubts were then accepted for one second |
| An undo, or a longer retention, brings every row back | deletion | Control lost every disk, and a node was wiped, while the rows were hidden |
| A deleted tenant stays deleted | deletion | One node slept through `--now` and through the loss of control's disks. Then came `salvage`, an old disk, restores into both clusters, and `reopen`. Exports, queries and look-ups went to every node |
| Its namesake by hash loses nothing | deletion | `svc-20830` beside `svc-5121`, throughout |
| A pair counts once | pairs | 30 pairs, with each server dead for 5 minutes in 20: `count`, `count_over_time`, `resets`, `rate` and `irate` |
| A drained zone comes back | operations | Once, at a9d678b. Its only node was drained and undrained under load. Then the other zones were wiped, and every row was read |

The script's own first bounds were wrong. It required a pair's `rate` to be exact, and got up to 5.2% less where a window began or ended at a switch, since Prometheus does not extrapolate
across so long a gap. The manual now says so. The script allows the 7% that the rules permit, and requires `irate` to be exact. Two runs also ended early, because it had not expected
the doubts that follow a wipe once a rebuild of control has voided the seals.

`stemma holes` said that a hole's tenants were `none` when their names had been lost with the rows. It now says `unknown`.

### Changes to fault tests

Each change since 7d94a05 was read against its diff.

| Test | Found | Done |
|---|---|---|
| A zone that is just back coordinates no writes | It passed with its guard removed | It writes for 10 s, and has a planted bug |
| A starting node does not judge by its own clock | With its peers paused, a 503 could have another cause | It requires the cause |
| The audit's fingerprint of a part | It left out the count of series, which decoding checks | It covers the block's counts and times |
| Backup and restore into another cluster | Its load had been cut to a tenth | It is back at 20,000 rows a second |
| Backups while nodes fail | 12 rounds became 6, with larger shelves | Left. The longer form passes, in 161 s against 29 s |
| Three copies during a drain | A row may also have been in three zones at a drain within the call | Left. The claim was true at that instant |
| `verify` | It names no live keeper during a backfill | Left. Status does, and the checker reads each zone alone |

### Still open

**While late rows keep coming, a lost copy of a closed day waits.** A keeper believes a shortage only once it has lasted. After a node's old disk came back, status showed 130 kB on two copies
and nothing being fetched. Convergence took 6 to 20 s in the earlier runs, and now takes 40 to 80 s. The same wait applies to rows on one copy.

**A wiped node then stays unready for minutes,** although status says `converged`. Its shelves move to another node of its zone, and it is ready only once it is off their records. That takes all three keepers
having what any of them had. One that is also a member has late rows which the others leave for five minutes. The simulator shows this cause; the real run was not traced as far.
Striking off each shelf for good once it is refilled was tried, and did not help in the simulator. The keepers probably have to say in their answers that they lack nothing which is short of a copy.
The error is on the safe side, and a careless fix would not be.

Not covered: backups on S3 or over TLS, backups and deletions under real power loss, fair shares, and the 24 hours before a purge.
