# Checking the promises from outside

The lists below were drawn from the brief for the design and from the manual, not from the code, by a reader who wrote none of it. The first sections are true of release 0.8.0.
[The earlier runs](#the-earlier-runs) follow them.

A *record* is a run of the [history checker](../docs/history-checker.md), with real clients and processes. A *story* and *seeds* run in the [simulator](../docs/simulator.md), and are in `internal/lab/sim`.
Other tests are in the package that is named, or else on real processes in `test/`. The gate runs every named test. Its two records use neither `--commands`, `--heals`, `--lossy`, `--volumes` nor `--overload`, so a record with one of those is marked *by hand*.
The tests were matched to the promises mostly by their names, and were not all read or run for this list.

## What the design promises

| Promise | Checked by |
|---|---|
| A 2xx means two synced copies (P1) | `storage/store` crashes at every disk operation, and `TestSeeds` cuts the power. A planted bug leaves out a commit's fsync. On real disks, only a record with `--volumes`, by hand |
| A saved row outlives all but one copy, or a full set of its descendants, and repair discards none (P2, P6) | `core/lineage`, `lab/model` and `TestSeeds`. A record exports every row, and reads each zone alone |
| No row counts twice, so a write may be repeated by any protocol (P3) | The simulator's ledger, and a record's upper bounds on exports, selectors, counts and sums |
| An answer is whole, refused or marked (P4), and a node with an old or empty disk catches up first (P7) | The same, as lower bounds. The simulator also looks inside the nodes for two that would vouch without a saved row |
| Replicas agree within 10 minutes (P5) | Every seed and every episode of a record must converge in that time, and `verify` compares the rows |
| 4,000 nested claims and 256 wants do not hold repair back | `TestClosureOf4000ClaimsAnswers256Wants`. Only a benchmark times it |
| A trimmed catalog makes no false hole | `TestTrimmedCatalogHealsADeepPartBesideItsStaleAncestor` |
| A split that is wider than a cycle's budget is fetched in full, and an unreadable part stalls no merge | `TestWideSplitIsFetchedABlockAtATimeThroughARestart` and `TestUnreadablePartsDoNotStopMerges` |
| One node that is away or cannot work costs no request | A record requires 99.9% served under a single fault |
| `converged` means three copies in three zones | A record kills everything at the first `converged`, and reads each zone alone |
| One wrong clock hides, deletes and rejects nothing | Seeds. No record has a wrong clock |
| 400 nodes, 3 million rows a second and 2 PB | No test. [Single runs](../docs/performance.md) had the nodes and the rate for minutes, and nothing has held the bytes |

## What 0.8.0 adds

| Page | Promise | Checked by |
|---|---|---|
| [Repair](../docs/repair.md#how-rows-travel) | A shipped log counts only once it is synced, and survives a crash at either end | The stories `TestAShippedCopyCountsOnlyOnceItIsSynced`, `TestCrashInsideAShipment` and `TestASourceIsWipedInTheMiddleOfAShipment`. The gate's main record fails if it ships nothing |
| | Shipped rows are never answered short before their replay, and nobody flushes for them | The story `TestShippedRowsAreNotAnsweredShortBeforeTheirReplay`, and `TestManyMissedRowsAreShippedWithoutAFlush` |
| | Nothing damaged or purged is shipped, and nothing before the finish | The stories `TestASourceFindsDamageInTheLogThatItShips`, `TestAPurgedRowIsNotShipped` and `TestNothingIsShippedBeforeTheFinish` |
| [The store](../docs/store.md#parked-writes) | A parked write is a copy, and is read when a second member fails | The stories `TestAParkedWriteThatIsTheLastCopyOutlivesAPowerCut` and `TestParkedWritesAreReadWhenASecondMemberFails`, and `TestASecondMemberFailsWhileStandInsOnlyLog` |
| | A stand-in drops parked writes only once the owners have them | `TestAReleaseDropsParkedWritesOnlyIfAllAreConfirmed` in `storage/store` |
| [Control](../docs/rebuilds.md#how-long-a-node-is-waited-for) | A lone node is rebuilt after a minute, and a failover restarts no wait | `TestADiskIsWaitedForAMinuteAndAMachineForFifteen` in `control/placement`, and the story `TestAFailoverOfControlRestartsNoWait` |
| | A node that returns to its rebuild loses nothing, and nothing is copied again | The stories in `early_rebuilds_test.go`, and a record with `--heals`, by hand |
| | A tenant that swamps nodes is spread, and a starved machine gets less load | `choke_test.go` and `starved_test.go` in `control/placement`. No test has real steal time |
| [Disks](../docs/disks.md) | Copies lie on three machines, and a dead machine heals with no operator | `TestMachineSeeds`, the stories `TestCopiesOnOneMachineAreNotThree` and `TestAMachineThatIsDestroyedHealsByItself`, and `TestAMachineIsDrainedStoppedAndForgotten` |
| | Roles keep every promise, three zones come before them, and a running cluster can move to them | `TestRoleSeeds`, the story `TestAZoneWithNoKeeperKeepsItsHistoryOnAMember`, the record `TestKeepersOnS3KeepEveryPromise`, and `TestARunningClusterMovesItsHistoryToS3` |
| [Writing](../docs/writing.md#large-tenants) | Requests that share a write are confirmed only once it is saved | `TestBundleSeeds`, and the story `TestABundleThatOnlyOneMemberHasIsNotReportedAsSaved`. No record has so large a tenant |
| [Fair shares](../docs/fairness.md#what-is-shed-first) | A heavy tenant's queries are shed first, rules never, and refusals come within a second | `overload_test.go` in `sys/pace`, `shed_test.go` in `node/query/engine`, and `refusal_test.go` in `node/ingest`. A record with `--overload`, by hand |
| | Others are served beside a flood, and an overload ends by itself | `test/known_floods_test.go`, and `TestAnOverloadedClusterComesBackByItself` |
| [Deleting series](../docs/wrong-data.md#what-is-promised) | After the 204 no read shows the rows, rows sent later count, and an undo brings all back | `TestSeedsWithSeriesDeletions`, `TestDrawnDeletionsLeaveWhatPrometheusLeaves`, and a record with `--commands`, by hand |
| | No repair, old disk, salvage, restore or rebuild of control brings them back | The stories `TestNothingBringsDeletedSeriesBack` and `TestAShippedLogBringsNoDeletedSeriesBack`, and `TestCorrectedValuesOutliveARestoreAndARollback` |
| | `clean_tombstones` answers 204 only once no file has them | Each of those seeds ends with a search of every disk, and so does `TestALeakedLabelLeavesEveryAnswerDiskAndBackup` |
| | An unconfirmed deletion refuses its rows and purges none | The story `TestAnUnconfirmedDeletionOfSeriesRefusesItsRowsAndPurgesNone`. No story shows that a node's refusals after a failover end when it reaches control |
| [Relabelling](../docs/relabelling.md) | Series are stored as the lists say, two never merge in silence, and only a confirmed list drops a row | `api/relabel_test.go`, `quota/history_test.go`, `sim/relabel_test.go` and `TestACommandRelabelsAndLimitsOnEveryNode`. No record or storm has a list |
| [Queries](../docs/costly-queries.md) | A killed query stops on every replica, a killed export cannot pass for whole, a blocked one gets a 400, and a tenant sees only its own | `TestAnOperatorSeesKillsAndBlocksAQuery`. It does not reach the bounds on the lists' lengths |
| [Usage](../docs/usage.md#when-something-fails) | No request counts twice, and a day that may lack some is marked | `TestNoRowCountsTwiceAndNoneIsMissingUnmarked` in `node/usage/billing`, `TestUsageIsWhatClientsCountThroughFaultsAndARestore` and `TestUsageOlderThanAMinuteSurvivesACrashOfEveryNode`. `TestANodeThatDiesInItsFirstMinuteMarksTheUsage` and its neighbours cover [a process that leaves no sheet](bugs/usage-short-with-no-mark.md#a-first-minute) |
| [The audit](../docs/audit.md) | Every confirmed change has one entry, through crashes and outages | `TestTheAuditHasEveryConfirmedChangeOnceThroughFaults`, and `TestEveryRouteThatChangesSomethingIsAudited` in `api`. No test restores entries from a backup |
| | No entry has a token or a redacted selector | `TestTheAuditKeepsNoSecret` in `api` |
| [Security](../docs/security.md#names-and-expiry) | An expired token gets a 401 everywhere, and 0.7.1 refuses any that can expire | `TestAnExpiredTokenReachesNoRoute` in `api`, and `expiry_test.go` in `peer/creds`. That running requests end is tested only for a revoked token, which takes the same path |
| [Rules](../docs/rules.md) | A slot is evaluated while it is due or never, and only a fault excuses a missed one | `TestDrawnRulesStayRightThroughFaults`, and the 30 to 40 slots of each record's last rest |
| [Upgrading](../docs/upgrading.md) | A cluster rolls from 0.7.1 and back, and that release never reads corrected rows | `test/previous_test.go`, and `TestCorrectedRowsNeverReachThePreviousRelease` |

The promises of backups, deleted tenants and pairs are [listed below](#the-new-promises). The gate now covers them with `TestMarkSeeds` in `node/backup`, the simulator's storms with deletions, and `node/query/pairs`.

### What nothing covers

- No record has a wrong clock, dense nodes, a large tenant, relabelling, usage or the audit.
- Deletions of series, early rebuilds, lossy links, power cuts and shedding are in a record only when someone runs one by hand.
- The simulator's writes bypass HTTP. It has its own copy of the front's checks against deletions, so only `api/series_test.go` and real processes test the real ones.
- No test holds a time for healing or a p99. Those are figures of benchmarks.
- Nothing has run on real hard disks, or with 5 TB on a node.

### Changes to fault tests since 975d1fd5

Each was read against its diff.

| Test | Change | Verdict |
|---|---|---|
| Storms with deleted series | They restored no backup with unchecked files | Looser than it had to be. Such a restore gives rows as new writes, so it is the likeliest to bring deleted ones back. It runs again, and only the check of write ids yields. With that, the four seeds that had failed at fa3fde6c pass there |
| The write that ends a storm | It is sent once more if its node hears of a deletion while saving it | Required, since a 2xx would confirm a hidden row. Only that error is excused, and only once. The manual's sentence came with the change |
| Doubts after a calm | They are excused while a replaced control still leads | Required, since the fault has not ended. It excuses any two nodes, as the fault always did, where those that restarted would do. It excuses no lost row or short answer |
| `TestAJoinerWaitsOutItsRelease` | It stalls the index in place of a flush | As strict. Its planted bug is still caught, and a new story has the old scene |
| Tests that count parts, holes or bytes | They leave out the cluster's own records, or have usage saved first | As strict for tenants' rows. No limit changed |
| `TestATenantIsHiddenBroughtBackAndPurged` | A file with the cluster's records may have the tenant's name | Required by the audit. A label stands in for the name there, and the test now sees that the label was on disk before |
| The gate's records | They rest, check slots and ship logs, and the one on S3 has four cores in place of eight | Stricter. The main one now fetches few writes by id, which the one on S3 still does |
| The stories of rule 12, and nginx | They go on at two times, and use the shipped file | Stricter. The story of a reboot keeps only the later time, since the earlier is a [stated limit](../docs/guarantees.md#limits) |
| The known bugs of `verify` and of restores into 0.7.1 | They became plain tests | Stricter |
| The size of a flight, and the reshaping of shelves | They follow new designs | Required. Both test speed, and neither a promise |

Seed 31 of the storms with deleted series failed at 1097e5cf, and a later commit redrew it. A replaced control had moved the purge line, and its successor had not yet. A restarted node then refused rows of the purged day.
The HTTP front rejects rows before the horizon, but the simulator's copy of it leaves out only those before the node's purge line. So the fault is the test's, and another seed may show it again.

## The earlier runs

The history checker recorded real clients while nodes failed. No run lost a saved row, counted one twice, or left one out silently. One run refused too much.
What these sections call open or not covered is as it stood then.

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

### What was found

**A move that could not finish was kept.** Control evicted a node that had recovered a second earlier, just as another member was killed.
The leaver counted for nothing, and since it was judged failed the move had three times the usual patience. Its shards refused requests
for 5 s, so 99.33% were served where 99.9% must be. Since 23e18ea such a move is abandoned once a staying member is down. A member that dies within any
move still costs 503s until control misses it. The race did not recur when seed 104 ran again, since the kill came 6 s later,
so only a test of the planner shows the fix.

**The checker had two faults of its own.** The first attempt ran seeds 101 to 103 together on one VM, at a load of 120. All three stalled without converging and were
interrupted, with no wrong answer in their records. The background budget was the first suspect, since it had fallen to 185 kB/s. But 925 dead connections were
queued in the test proxy, each for its own scan of descriptors, so no new one passed. The checker also recorded a node without descriptors as down, while
that node answered the status call.

### Not covered

- Expiry, a change of retention, salvage, `forget`, accepted losses, S3, and upgrades.
- Most clocks being wrong, and partitions between real machines.
- PromQL beyond selectors, counts and sums, and label calls without `match[]`.
- Size: a node held about 10 MB, so rebuilds took seconds.
- A build without its fsyncs was not run, so nothing here shows how surely the power losses would catch one.

### Repeated on a20bde3

`stemma bench history --duration 3m --backfill 0.3` ran once more after the last changes to the product, each on an 8-core machine of its own:
seeds 107, 108 and 109, with 7, 8 and 9 nodes. Every promise held, over 5.3 M saved rows. Power loss was not repeated.

### Repeated after packs, backups, deletion and pairs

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

#### The new promises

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

#### Changes to fault tests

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

#### Still open

**While late rows keep coming, a lost copy of a closed day waits.** A keeper believes a shortage only once it has lasted. After a node's old disk came back, status showed 130 kB on two copies
and nothing being fetched. Convergence took 6 to 20 s in the earlier runs, and now takes 40 to 80 s. The same wait applies to rows on one copy.

**A wiped node then stays unready for minutes,** although status says `converged`. Its shelves move to another node of its zone, and it is ready only once it is off their records. That takes all three keepers
having what any of them had. One that is also a member has late rows which the others leave for five minutes. The simulator shows this cause; the real run was not traced as far.
Striking off each shelf for good once it is refilled was tried, and did not help in the simulator. The keepers probably have to say in their answers that they lack nothing which is short of a copy.
The error is on the safe side, and a careless fix would not be.

Not covered: backups on S3 or over TLS, backups and deletions under real power loss, fair shares, and the 24 hours before a purge.
