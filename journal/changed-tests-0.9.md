# Fault tests that changed for 0.9.0

This lists the fault tests that were changed or removed since 0.8.0 (388168da). Each verdict is by a reviewer who did not write the change.
The reviewers read the changes, and ran a test only where its row says so. Tests that only gained cases, or followed a new signature, are left out.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| The simulator's `awaitErased` (1c4e3145) | Once a loss is accepted, the simulated operator deletes the logs that status names, even intact ones, before the deadline. | Seed 9 of `TestSeedsWithDeletions` failed, since a purge now waits for such a log. | **Weaker.** It hides [an open bug](bugs/intact-log-keeps-a-deleted-tenant.md). A second reviewer called it slightly weaker. |
| `TestBesideAnAcceptedLossADamagedLogGoesOnlyForAPurge` | Replaced by its opposite, `TestAPurgeWaitsForALogThatMayHaveAnAcceptedLoss`. | It required the deletion of what may be a last copy. | Stricter on loss, **weaker on erasing.** |
| `TestACommandRelabelsAndLimitsOnEveryNode` (369184e3) | A rival must be refused only for the very same time, and no longer for later ones. | A later sender is now a successor. | **Weaker.** No test of real processes has two live senders now. |
| `TestASeriesPassesToANewOriginButTwoDoNotTakeTurns` (01a2a700) | Replaced by `quota/history_test.go`. | A series passes on by its rows' times. | **Partly weaker.** No live sender misses a scrape, which is [an open bug](bugs/rejected-series-takes-over-after-a-miss.md). The old rule runs until the finish, and has no test. |
| `TestRecordingsWaitThoughTheLookForLateRowsIsTooLarge`, `TestANodesOwnQueryPassesItsTenantsLimitOnSamples` (dec42d4f) | Removed. | A look for late rows is no longer PromQL, so those limits cannot reach it. | **Slightly weaker.** The manual still promises that a look passes `query_samples` and `query_series`. The code does so, but these were its tests. |
| The planted bug "every flap is cut for" (836951a5) | Removed. | Only cluster version 7 could show it. | **Slightly weaker.** The growing gap between cuts is still in the code, and no planted bug guards it. |
| Five planted bugs with `noReadBack`, and "a member without its bucket counts as whole" | They also remove a second guard. | That guard masked them. | **Weaker:** each shows less of the first guard alone. |
| `TestASenderThatNeverReturnsDelaysNoRule`, now `...DelaysOnlyRecordingsAndTheirReaders` (c1a16677) | Recordings and their readers may wait four minutes, where 80 s was required. | Recordings wait for a silent sender again. | **Weaker on delay,** as the manual now is. The alert on raw series must still fire in 80 s, and no other may. |
| `TestAnAlertOnARecordingResumesAMinuteAfterAnOutageThatEndsASeries`, now `...ResumesAfterAnOutageThatEndsASeries` (c1a16677) | The old case may take four minutes for one. A new case with a stale marker keeps the minute. | The same. | **Weaker on delay.** |
| `TestAfterAnOutageARuleWithNoAlertWaitsForSenders` (c1a16677) | The rule must run 70 s after the sender's return, for 40 s. | Late rows now begin an alert's wait again. | **Weaker on delay,** by 30 s. It still allows no false alert. |
| `TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit` (c1a16677) | By default no row may be short after a silence of two minutes. It has two more cases. | The wait is four minutes. | Stricter on values. **Weaker on delay:** slots may be missed for the whole silence, up to that wait. |
| `TestRecordingsWaitForAsLongAsASenderGains`, `TestASelectorOfSeveralMetricsWaitsForASlowSender` (c1a16677) | Silences of 90 and 120 s are back, and their slots may be missed. | They had been cut to fit a wait of 45 s. | Stricter. The checks of values are the same. |
| `TestRecordingsWaitForFourOutagesIfEveryLookFails`, and the planted bug "a replay is seen only within the lookback" (dec42d4f) | They go through the new look. | The old one is gone. | As strict. |
| `TestGroupsAndLimitsStayMarkedWhenTheirDoubtExpires` (ac49d8b7) | It sets the limits first and loads the group last. Its checker is unchanged. | Setting limits now takes seconds. On seed 2 the group recorded a row of today on the lost disks, while the story's operator narrowed the doubt to 40 days ago. | As strict. The story was wrong, and the checker right. It fails before the change, passes on 63 seeds after it, and fails if `Record.Expire` keeps nothing of a loss. |
| `TestASlowNodeStandsInWhenNoOtherCan` (e86ede6a) | The slow node is always one that shares its zone. | Seed 2 required a zone's only node to lose its seats to another zone, which is now forbidden. | The same steps and limits, and it passes on 63 seeds. **Narrower:** it never slows a zone's only node. |
| `TestNeitherLongVisitsNorFailoversCancelEachRebuild` (9659aadb) | The node must get back the shelves that it last had, for those that it first had. A minute's sleep is gone. | The commit does not say. The test is new since 0.8.0. | **Narrower** on which shelves return, and stricter on when. |
| `TestAnotherNodesOutageOnlyHoldsAWaitBack` | The case "in another zone" is replaced by its opposite. | A node that was given up no longer helps to set the brake. | An intended change. |
| `TestCopiesInTooFewZonesHaveNotConverged` | A zone that is long gone is still owed. | It required the bug. | Stricter. |
| `TestMarkSeeds` (84b6051f) | Each seed has a second drawing. The check of ended gaps passes over purged series. | The second drawing deletes series. | Stricter. The first drawing purges no series, so the exemption cannot apply to it. |
| `TestABackupNamesAPurgeOfWhichNoMemberHasHeard` (80d8187e) | It requires the purge, a later time and no gap, for a gap. | The backup now begins again. | As strict. It still may not claim erased rows. |
| `TestADamagedFileWithPurgedRowsGoesOnceItHasFailedVerify`, now `...IsCopiedAgainAtOnce` (84b6051f) | The first backup must be whole and erased, with no `verify`. | It required the bug. | Stricter. |
| `TestARestoreReportsGroupsAndLimitsApart`, `TestTheLastCopyOfGroupsOutlivesAnExpiryInADoubt`, `TestALoadBetweenTwoRestoresHolds`, `TestRuleGroupsAreRestoredUnlessTheirTenantIsDeleted`, the restores of released backups (84b6051f) | They restore rule groups with `--from 9000-01-01`. | A plain restore into another cluster leaves them out. | The same checks of a **narrower promise.** Two also require that a plain restore brings none. |
| `TestNobodyIsToldToPurgeATenantForADeletionOfSeries`, `TestCorrectedValuesOutliveARestoreAndARollback` (84b6051f) | The advice must name `series repeat`, and a second region uses it. | That command is new. | As strict, and stricter. |
| `TestTheAuditKeepsNoSecret`, `TestTheAuditSaysWhoDeletedATenant` (c8f94249) | A plain selector must be hidden too. | The audit kept deleted values. | Stricter on secrets. The audit no longer has to say which series went. |
| `deploy/alerts_test.yml` (2b69f651) | The partition's majority exports `health="ok"`. A case for the last node is new. | Real nodes export it, and the alert now reads it. | As strict. |
| `TestAcceptingALossKeepsALogThatCannotBeRead` (55a6e259) | The loss follows the fault. The old order has its own test, with the opposite result. | A log that could be read when the loss was accepted does not have it. | The same checks of a **narrower promise,** which is sound. |
| `TestTheFlushedLogOfAnEarlierStartExpiresUnread`, and the store's `flushed` and `dropUnread` (9b965dcb, d2f4a4b8) | They give the store the cluster's verdict. | A segment stays until the cluster lacks nothing. | **Narrower:** only the simulator checks that a log goes by itself. |
| `TestALogThatAStartMisreadsIsKeptAndReadLater`, `TestALogThatAStartCannotReadIsKeptAndReadLater` (9b965dcb) | The mark must outlast a good reading, and still end. | The same. | As strict. |
| `TestAMisreadPackOnS3LeavesNoLastingDamage`, `checkPacks` (5c8f22ac) | It has a real part and no mark. Parts that are mere text are excused from the new check. | Parts are verified as they leave a pack. | As strict for what it tests. |
| Three tests of the API on a node with no limits (48641eea) | They expect a 503 for a 204. | Such a node cannot know what to drop. | As exact. They **no longer guard** that it takes writes, which let in a bug that has been fixed since. |
| `TestANodeThatCannotReadTheLimitsConfirmsNone`, and the marked test of a missed list (48641eea) | The first cuts the trustees off too. The second has a real node. | Every node keeps the limits. | Stricter. The second checks the settings, and not a row. |
| The test of billed bytes in a move (c0eb1e65) | It moves one whole shelf, and allows no error for 10%. | Bills count each copy once. | A stricter bound in a **narrower scene.** The test is new since 0.8.0. |
| `TestASpareNodeThatMissedARebuildRaisesNoDoubt` (4c27f314) | Its second case expects the spare to run on. A third keeps the old expectation. | Disks now name every node. | Stricter. |
| Two stories of members that have left (37b60bae) | Their witnesses answer. | Suspended proof masked their planted bug. | As strict. |
| The marked test of a slow clock (aaf99283) | Replaced by `sim/slow_clock_test.go`. | The nodes decide, and not the calendar. | Stricter: it has a fast clock too, and restarts of control. |
| `TestRule12TestimonyOutlivesAReboot`, `late_witnesses_test.go`, `CheckVouchers`, `TestSeedsWithRivalPolicies`, `decodePart`, `unsaved_test.go`, `prints_test.go` | Excuses and marks are gone, and checks are added. | Their bugs are fixed. | Stricter. |
| Marked tests of fixed bugs in rules, erasure and releases (dec42d4f, 6c30fff8, e0f34088, 151abb18) | They moved, and lost their marks. | They pass. | As strict. |
| `TestCorrectedRowsNeverReachAClusterAtVersion7` | One of three refusals stays. | The others concerned 0.7.1. | **Narrower.** A corrected row no longer passes through a restore and a second backup here. |
| `TestARunningClusterMovesToRoles` | Its clients start after the restarts that begin the move. | Version 7 is gone. | As strict from version 8 on, but **less of it runs under load.** |
| `TestTheAuditBeginsWithTheFinishOfTheUpgrade`, `TestAHeartbeatRestoresANodesMachineAndRole`, `TestWhatAMemberMissesIsOnePart`, `TestNothingIsShippedBeforeTheFinish`, both `v7_test.go`, the halves "before the finish" of other stories, two planted bugs (7dc4a3d9, 98dcc996) | Removed. | They tested only cluster version 7. | Sound, since that code went too. |
| The tests of upgrades, of the previous release and of rival policies | They moved up one version. | Cluster version 9. | As strict, or stricter. |
| Other planted bugs | They follow text that moved. | The code changed. | As strict. |

## Promises that are weaker

- **A power cut** no longer heals unaided while witnesses in two zones are away ([open](bugs/power-cut-waits-for-dead-nodes.md)).
- **Rows that only a disk from after a purge has** can become a hole ([open](bugs/denied-purge-discards-the-last-copy.md)).
- **After a restart with a machine away,** clocks that differ by over 2 s give 503s to two kinds of request ([expiry](../docs/expiry.md)).
- **A purge waits** for a kept log segment, where 0.8.0 let the purge win ([the store](../docs/store.md)).
- **Two live series that a list makes equal** can mix for a row or two, and swap after a missed scrape ([relabelling](../docs/relabelling.md)).
- **A node with no copy of the limits** refuses every tenant's writes. A change of limits needs half of the trustees, and takes 5 s while a node is away ([limits](../docs/limits.md)).
- **A tenant's deletions** may have 1,000 regular expressions at most ([limits of requests](../docs/request-limits.md)).
- **An admin token** sees labels in the texts of queries. It always did, but [the manual](../docs/security.md) said otherwise.
- **A series that ends in a long outage** with no stale marker costs its recordings, and the alerts on them, four minutes ([rules in faults](../docs/rule-failures.md)).
- **A restore into another cluster** brings rule groups only when asked ([backups](../docs/backup.md)).

## The second landing

These are the tests that changed after 6644452c, read by a reviewer who wrote none of those commits. "Since" marks what that reviewer then tightened.
Tests that only gained cases, or followed a new signature, are again left out.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| The marked `TestKnownSeriesThatAHeadHoldsAreNotInternedAgain` (ee927ae6) | Removed. A story of the outage and three planted bugs replace it. | The fix counts such series, and does not avoid them. | **Another claim.** The story guards the other tenants' writes, which the old test did not. Series are [still interned again](bugs/wide-labels-stop-all-writes.md), and no marked test says so. |
| `TestLongRegularExpressionsAreCharged` (9a0907c9) | The engine that must answer has 48 MiB, for 16. | An expression is charged for the peak of compiling it. | **Weaker on what is served:** it allows three times the charge. The refusal at 4 MiB is the same. |
| Two tests of shedding in `pace/overload_test.go` (e9da53e2) | A tenant's first refusal may take 3 s, for 0.5 s. | A short stall must shed nothing. | **Weaker on delay,** as the rule now is. Stricter on refusing too soon. Once a tenant is shed, 0.5 s is still required. |
| `TestAfterALimitARecordingReadsWhatThereIsOfItsSource`, its marked twin, and `TestARecordingReadsWhatThereIsOfANamesakeThatIsOverALimit`, now both `...WaitsFor...` (a73ba003) | No old row is allowed. A reader may miss slots while its source is limited, and until the source's next row. | They required the old row. | Stricter on values. They were **weaker on delay,** since nothing bounded that next row. The source must since have every slot after the limit, which passes on 30 seeds. |
| `TestMarkSeeds` (54642f2f) | It has a third drawing, in bulk. A site that was never put back may have marks in bulk. | Those name no writes. | Stricter by the drawing, but the excuse held in all three. It since holds only in the third, and only for rows that are still to come. |
| `TestManyShardsAreMarkedInSeveralTransactions` (54642f2f) | It has 400 shards for 600, and requires exact marks. | 600 are now marked in bulk, which has its own test. | The same bound in a **smaller scene.** |
| The marked test of the peak of compiling, now `TestTermsCoverThePeakOfCompiling` (9a0907c9) | The charge must exceed half of all allocations, for ten expressions. It had to exceed the live tree and program of one. | A peak cannot be measured exactly. | Wider, but the half is an estimate. The exact check is since back, as `TestTermsCoverAnExpressionsTreeAndProgram`. |
| `TestTermsCoverTheMemoryOfAMatcher` (9a0907c9) | It uses the tally, and has two more cases. The exact charge of one ordinary expression is no longer checked. | The tally is what is charged. | As strict on charging too little. **Slightly weaker** on charging too much, which `TestOrdinaryQueriesAreFree` now bounds. |
| `TestTheRepetitionsOfALongPatternAreChargedUncounted`, now `...AreCharged` (9a0907c9) | It compares what a real compiling holds. | Repetitions are now counted. | As strict: each must still cost more than 100 bytes of text. |
| `TestARolloutWaitsForANodeThatIsReplaying` (8a9b23b6) | A replaying node must fail `/-/serving`, where it had to pass. | Clients are sent away until a start is warm. | An intended change. It must pass once it is warm, and nodes that start together must pass while they replay. |
| `TestWritesThatWaitShareTheirPings` (7c1975d1) | It counts `peer.ping`, for empty writes. | The ping has its own method. | As strict: the same limit, and it still requires some. |
| `TestTheAuditHasEveryConfirmedChangeOnceThroughFaults` (2d4b726c) | The entry must be in control too. | Control holds it. | Stricter. |
| The marked test of an intact log (c15dcecc) | It lost its mark, and adds hosts after its assertion. | The story's last check needs a successor for the forgotten node. | As strict. The simulated operator of `awaitErased` **still deletes** the logs that status names, so drawn seeds would not see this bug return. |
| The marked test of an undone purge (93e2d351) | It passes with the same steps. The mark moved to a narrower test. | A purged last copy still stays gone. | As strict. |
| The marked test of a restored list (d56e49ed) | It has three restores, each just after every node has read the limits. | The old scene could pass by chance. | Stricter. |
| The marked tests of exemptions, resent exemplars and repeated deletions (14b20df2, 0edc8f7b, 1a1df9b7) | They lost their marks, and require more. | Their bugs are fixed. | Stricter. |
| The marked tests of a CPU quota, of a rolled-back node's usage and of a damaged file (e9da53e2, 09603660, a3228c1b), and `TestANodeThatReturnsEmptyToAnOldControlMarksTheUsage` | The first two lost their marks. The others share their steps with new tests. | Two bugs are fixed. | As strict. |
| `TestARecordingDoesNotReadOneThatALimitHasCutShort` (c4a16093) | An alert that counts a limited recording must wait too. | It gave a wrong answer. | Stricter. |
| Six planted bugs: of pings, watchers, replay, followers, an erased part and a seat's return | They follow text that moved. | The code changed. | As strict. The reviewer ran them, and all are caught. None removes a second guard. |

### What the benchmarks count

| Benchmark | What changed | Verdict |
|---|---|---|
| `load --fail-over` (e3f9405c) | A request that waited in vain for a lost node's port, and was then served, is counted apart. | **Weaker on delay.** Clients do feel those 2 s, and the request's time at the next node goes with them. A node that is too busy for both a connection and its health check counts as lost. A failure at the next node still counts. **Its p99 at the start of a cut cannot be compared with earlier runs.** |
| `zone-cut`, its receivers (681c7b35) | They are timed by their own counters, four times a second, and not by statuses. | Finer, but **not comparable:** a reading has the time when it was asked for, where it had that of the answer. That favours a slow node. `three_copies_seconds` is still by status. |
| `zone-cut`, its watch (121ba1b4, 803c04b3) | A survivor flushes during the cut. Status is asked until the end, and three copies must hold for good within the same 15 s. | Stricter. A status that fails is asked again, and is no lapse. |
| `zone-cut --limping` (121ba1b4) | New. It waits neither for convergence nor for the zone's nodes to be ready. | **Narrower** than a run without the flag, and has no `converge_seconds`. |
| `zone-restart` (d88eeafa) | New. | Every request counts, and none may fail. |

### A checker that was wrong

Seed 5118 of `TestMarkSeeds` said that a second region silently lacked a row, on 6644452c too. The row was saved before a partial backup, and a rollback then took it. Both regions had marks over it,
until the story's operator ran `restore --abandon --gaps` in the first. The next backup ended that gap in the second too, as it should.

The checker excuses the rows that the first region owed before such a command, and no longer does. But it took the last round's backup to owe nothing. That left only its rule for other histories, which passes over rows that any history has purged,
so this row was never owed and never excused. That backup now owes what every other does. The first region must therefore mark the row before it can be given up: with that marking removed, the seed fails there.
Seeds 1 to 12,000 pass. The reviewer made this change, and nobody else has read it.

Two stories gained a second case, since the changes for a lost zone had left their planted bugs uncaught. The old cases run as they did.
`TestAPartialAnswerGoesByAPolicyThatItHearsOfLate` now also has a silence that outlasts the longer poll, and `TestAZoneThatReturnsWithAnEvictedNodeHasItsCopiesAgain` an evicted node that cannot fetch.
