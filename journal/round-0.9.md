# The work on 0.9.0

This release only fixes bugs. Each has a page in [bugs](bugs). The kinds below are model-labelled.

## First landing: lost rows and wrong answers

This section tells how things stood at that landing, and [the second](#second-landing-a-lost-zone) what has changed since. It begins at 388168da, raises the cluster version to 9, and deletes what served only version 7.

### Found, fixed and open

| Source | Found | Fixed | Open |
|---|---|---|---|
| Independent tests of 0.8.0: copies and logs | 14 | 14 | 0 |
| Healing and status | 11 | 11 | 0 |
| Relabelling and erasure | 16 | 15, and one in part | 0 |
| Restores | 9 | 9 | 0 |
| Rules and bills | 12 | 11 | 1 |
| The limits of load | 13 | 7 | 6 |
| nginx, alerts, the audit and clients | 21 | 16 | 5 |
| Three new independent tests of 0.8.0: a record of clients, the core, and connectors | 23 | 23 | 0 |
| Three independent tests of the fixes | 9, of which 8 were caused by a fix | 7 | 2 |

Of the bugs that 0.8.0 admitted, these are fixed: `same-hash-sample`, `misread-tail-after-power-cut`, `purge-takes-a-misread-log`, `short-until-a-witness-returns`, `old-disk-repeats-a-purge`,
`start-waits-for-an-absent-node`, `false-hole-window-grew`, `flapping-node-cancels-each-rebuild` and `erased-label-stays-in-the-log`. Seed 80131611 was a bug of the product, and is fixed too.

Seven of those eight are fixed, three of them with something left:

| Caused by a fix | What is left |
|---|---|
| `denied-purge-discards-the-last-copy` | Its fix reopens a narrow case of `undone-purge-on-an-old-disk`, which has a mark. |
| `power-cut-waits-for-dead-nodes` | By reading, a member with no seal on a disk from before those nodes were relieved still waits for them. That includes an upgrade with reboots, so the changelog says to forget dead nodes first. |
| `rejected-series-takes-over-after-a-miss` | A rival that pauses for longer than it was refused looks like a failback, and takes over. |
| `intact-log-keeps-a-deleted-tenant` | All of it. The fix of kept logs stays, since the old bug lost rows. |

### The gate and the scripts

The gate failed three jobs on 97c3edaa, with seven stories and one planted bug, all since mended. It passed on ac49d8b7 in 23 minutes, beside other work, and on 6644452c in 20, alone. Only this page and three stray files of a property test have changed since.

The 89 scripts of the independent tests of 0.8.0, all but those on the limits of load, ran on 6644452c. With their triggers 81 hold, and without them 86.
Five show open bugs: `blocked-queries-refuse-mimirs-keys`, `token-expires-unannounced`, `node-without-control-looks-well`, and the two on nginx's queries. Three set no scene, with or without the trigger:

| Script | Why | In the project |
|---|---|---|
| `usage-of-a-lost-start` | It needs a complete first day. | Its marked test |
| `json-passes-terminal-controls` | It looks for a selector in the audit, which now hides it. It held before that change. | `TestPrintedJSONMeansTheSameAndHasNoControlCharacter` |
| `clean-stop-loses-running-queries` | On an idle machine its queries have ended before the stop, with 0.8.0 too. It held on busy cores. | `TestACleanStopBillsTheQueriesThatItCutsShort` |

Nobody but their author has checked that those tests are as strict as the scripts.

### Where the result is less than it looks

- **Restores did not get smaller.** A restore still filters rows, and does not carry deletions. A new command, `stemma series repeat`, does that, and the two scripts about corrected rows hold because a restore without it exits 1. [The page](restores-and-deleted-series.md) says why.
- **The ruler still guesses in part.** A full restart and a rule's own refusals are judged for each group. After a rate limit, a reader in another group can record one old row, and an alert that counts rows over a gap still fires.
- **Limits still lapse** with too few [trustees](trustees-of-the-limits.md), and before the finish. Changes of rule groups still get 503s while the limits' shard is unreadable.
- **A cluster's first day is now always marked.** That alone would make the scripts about a drain and a clean stop hold, so their figures were read too: 100% of the bytes, and 12 of 12 queries. It leaves the script for `usage-of-a-lost-start` with no scene. That bug is open, and its test still shows it.
- **A deletion's selectors** stay in the policy and in backups unless `redact=true` is given. An admin token sees the texts of queries that are made after a purge, and the manual now says so, which is a weaker promise.
- **The simulator's disks lie** in two seeded tests of their own, and not in the storms of `TestSeeds`.
- Two older scripts, `restore-drops-the-doubt-on-rules` and `restore-hides-lost-groups`, fail in their control runs, which expect rule groups from a plain restore. `finish-day-is-called-complete` and `old-control-keeps-gap-marks` were written for a running 0.7.1, so their holding beside 0.8.0 shows little.
- [Some fault tests changed](changed-tests-0.9.md), and the independent readers call several of them weaker. Nobody has checked the change that came with the fix of `denied-purge-discards-the-last-copy`.

### Open with no marked test

- `zone-cut-at-advised-load`, `tenants-list-takes-half-a-minute` and `receiver-evicted-after-a-backfill`, which need load. The collapses at the limits that 0.8.0 admitted were not worked on either.
- `huge-restore-breaks-control`, `audit-entry-on-one-disk`, `abandoned-call-undoes-a-later-one`, `hangs-that-pass-the-probe`, a rule's stale marker for a deleted series, and the cap of 100 deletions were not touched.
- Giving up an unreadable file still rests on a census of indexes. Control does not rebuild a keeper whose bucket is gone for good.
- One evicted slow node holds up a second one's eviction. Two machines that die together in a fleet of under twenty still set the brake.

### Not traced

- Seed 7042 of `TestReturnSeeds`, one of 80 fresh ones, was still fetching after ten minutes, a block in each cycle.
- `TestANodeRestartsAndTakesWritesWhileS3IsAway` hung once at its first write, on a crowded host. All three nodes were retrying to label their buckets.
- The script for a returning node with rot reports a bug in its `--one` form. It counts any logged damage, and that damage was mended before the deletion. Nobody else has confirmed that reading.
- One of three small rebuilds took 16 s, against 6 to 8 for the others and for 0.8.0.
- `query-nil-dereference` did not show in 102,000 requests under faults.

### What no independent test reached

The fixes of rules, restores and erasure landed too late for one, as did those of the bugs that the fixes caused. Nobody aimed at backups, drains and the other tools of an operator, or at the limits of load.
Postponed starts, crashes at each new step and bills across midnight were not tried. No run of 2,000 fresh seeds was made: about 1,700 of several kinds ran on earlier commits.

### What the fixes cost a heal

```sh
stemma bench heal --fault kill --backlog 1000 --span 10 --before 10 --window 4s --requests 1000 --pooled --node-cores 4 --check-rows 200000 --tenants 200
```

The two builds ran in turn on an idle machine with 32 cores. Each run healed three times, and ended with the proof by wiping, on a sample of 200,000 rows. No request failed.
d797478a has the fixes of copies, logs, placement and limits, but not those of rules, restores and erasure. Its third run waited 37 s for the host's CPUs, and the others under a second.

| | 388168da | d797478a |
|---|---|---|
| Seconds to heal | 0.42; 0.44; 0.42 | 0.43; 0.44; 0.49 |
| Write p99 in ms, calm and healing | 6.3, 7.4; 4.9, 11.1; 3.8, 9.1 | 5.1, 13.8; 4.3, 10.7; 3.8, 17.7 |
| Query p99 likewise | 5.8, 5.6; 4.7, 7.5; 4.0, 5.8 | 5.1, 9.6; 4.5, 7.1; 3.9, 9.7 |
| Rows for a CPU-second in the calm | 25,800; 28,000; 29,300 | 26,000; 25,900; 26,600 |

The heal's p99 looks worse, by up to twice in two of the three pairs, and the cause is not traced. Dense nodes were not measured. [Reading back](reading-back.md) has the cost to a node that returns to its rebuild.

The two worst runs of a lost zone on 0.8.0 are lost, but for the summaries that are now in [the manual](../docs/performance.md#on-one-machine).

## Second landing: a lost zone

It begins at 6644452c, and changes one format: from the finish on, control can hold an audit entry. [The page of the zone](zone-0.9.md) has the tables, before and after.

### The targets

| | 388168da | Must | Now | |
|---|---|---|---|---|
| 408 nodes: from a return to `three_copies`, without a lapse | Never | 15 s | 4.1 s, but three statuses a minute later denied it. 7.0 s with limping machines, and no lapse | Met in one cut of two |
| The last node's time ÷ that of 90% | 3.6 | 1.5 | 1.5, and 2.3 with limping machines | **Missed** |
| Requests that fail in that cut and return | 7.3% of the largest tenant's queries | None | No query, and one write on a connection that closed. The first landing had the same without limping | **Missed by that write** |
| Six dense nodes at 40% with a flush: refusals | 162; 0; 4,052 | None | None in three runs | Met |
| Their worst p99 ÷ calm | 61; 44; 338 | 2.5 | 25; 83; 34 | **Missed** |
| 102 dense nodes: the largest tenant's failures in a cut | 14%; 27%, on worse hosts | 0.1% | None | Met |
| The same in a zone's restart | 1.8% | None | None | Met |
| A dead node among 60: disks' speeds | 9.3; 10.3 | 11 | 7.8; 10.1; 5.7 | **Missed, and probably worse** |
| The calm's rows for a CPU-second, on six dense nodes | 213,000 to 237,000 | No worse | 225,000 to 233,000 | Met |
| One dense node's heal | 1.5 to 3.2 s | No worse | Not measured before this page was written | |

The fleets took 318 core-hours, of which 84 went to a run before the changes. Each fleet ran once. They lack the last few commits, which change how a status, a new member's fetch and a rebuild's sources behave.
An independent test tried the proof by wiping on 6 to 9 nodes: at 94 statuses that said `three_copies`, in 19 returns, the returned zone's disks alone had every row that had been confirmed before the question. No fleet ended with that proof.

### Bugs

| | |
|---|---|
| Lost data, fixed | `repeated-delete-takes-new-rows`, `audit-entry-on-one-disk` from the finish on, and giving up an unreadable part on a census of indexes |
| Wrong answers, fixed | `rules-read-a-failed-source`, `usage-of-a-lost-start`, `restored-list-is-not-in-force` and `resent-exemplars-stay-hidden` |
| Crashes and collapses, fixed | `long-regexp-queries-kill-the-node`, `exemptions-escape-the-memory-budget`, `huge-restore-breaks-control`, `wide-labels-stop-all-writes` and `cpu-limit-hides-overload` |
| Healing, fixed | `receiver-evicted-after-a-backfill`, a keeper whose bucket stays away, seed 7042, `control-stays-out-after-a-cut`, `absence-counts-as-a-stay` and `intact-log-keeps-a-deleted-tenant` |
| Caused by this work, and fixed | `three-copies-beside-a-dead-node` |
| Narrowed, and still marked | `undone-purge-on-an-old-disk` and `abandoned-call-undoes-a-later-one` |
| Marked, with an argument that no design can tell the cases apart. Nobody has checked the arguments | `rival-takes-over-after-a-long-pause` and `rollbacks-that-an-absent-zone-heard` |
| Marked, and no fix was built | `purged-rows-stay-in-a-damaged-file`, the new `purged-rows-stay-in-a-doubted-log`, and `large-new-tenant` |

### What is left, with no marked test

- **A damaged log segment can still be given up on a census of indexes,** for shards that its node no longer has. That is from reading. A finished proof for an unreadable file never expires, and a salvage takes an erased part whole.
- A new deletion after a rollback takes all that it names. An audit entry is on one disk before the finish, and for a restore's steps while control is away.
- A rule can read a stopped recording before it hears of the stop, and through a range that reaches back into the gap. A process that reaches no other node leaves no trace in the usage.
- `zone-cut-at-advised-load` held at 48% busy in one run. With the return, three runs at 54 to 59% refused 10, 472 and 9,560 queries. [Its page](reads-in-a-cut.md#runs) has them all.
- The script for wide labels failed once on two cores. Wide series are still interned again, and the marked test of that was deleted. A huge restore was tried only on a fake fleet.
- `hangs-that-pass-the-probe` is fixed only for listings of directories. `tenants-list-takes-half-a-minute` was not touched. The hang beside S3 did not recur in 12 runs, and has no known cause.
- A weak member stalls its shard until a stand-in comes. The shipped nginx has no health checks, so it gains nothing from the new probes.
- **`TestAnUnconfirmedDeletionOfSeriesRefusesItsRowsAndPurgesNone` fails on a fifth of fresh seeds,** through `purged-rows-stay-in-a-doubted-log`. The gate's three seeds pass, but any change may redraw them.
- [Several tests and one measure are weaker](changed-tests-0.9.md). No independent test tried the fixes of deletion, rules, memory, stops or reads.

The gate failed one job of 280 on e8091f8b: two planted bugs were no longer caught. An earlier run on dd8e1865 had half of the cores, failed its check of formatting, and was stopped after 20 minutes.
