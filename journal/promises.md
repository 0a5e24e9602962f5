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
