# What the records admitted

At d3e39d4, some faults stood in the journal or the manual in place of a fix, and some fault tests had been made easier. A review numbered
those from R1 to R51, and listed the faults that it suspected from the code. Each has one of three ends here: **fixed**, **no bug** or **open**.
The open ones are among the [known issues](../README.md#known-issues).

The numbers that are missing had been shown on real processes, and are in [`bugs`](bugs) under their names, or were settled by the review itself. R26 named no fault, only what had not been tested.
Most suspected faults were settled in unit tests or the simulator, and not on real processes. Nothing was run again on 405 nodes.

| | What was admitted or suspected | End | Test, run or argument |
|---|---|---|---|
| **Wrong answers** | | | |
| R27, R37 | A pair's `rate` was up to 5.2% low, and the manual and the check were loosened to fit | [Fixed](bugs/pair-counter-leaps.md) | `TestAPairsRateIsExactWhileEitherTwinIsAway` |
| R35 | A sum that overflows differed from Prometheus's | [Fixed](bugs/sum-overflow-differs.md) | `TestASumThatCouldOverflowIsTheEngines` |
| R8 | `verify` reported a false `mismatch` for picked rows | [Fixed](bugs/false-mismatch.md) | `TestVerifyPassesOverPickedRowsOfALostWrite`, `TestVerifyPassesOverPickedRowsOfADisownedWrite` |
| R9 | A false hole during a move | [Fixed](bugs/false-hole-during-a-move.md) | `TestThereIsNoHoleWhileAJoinerHasTheRows`. The model has lost its excuse |
| R10, R31 | A hole over a write that was never saved | [Fixed](bugs/hole-over-an-unsaved-write.md) while its coordinator runs, or has its seal. **Open** after a power cut | `TestRule12AnUndecidedWriteWhoseRowsDoNotComeIsWaitedOut`, `TestRule12ACrashAbandonsAWriteThatALaterOneHasOvertaken`. After a power cut the bytes are those of a true loss, and `TestKnownAWriteThatItsCoordinatorLostInAPowerCutIsNoHole` is expected to fail |
| | A range query of one step lacked the warning that a sort has no effect | Fixed | `TestARangeOfOneStepWarnsThatASortHasNoEffect` |
| **Privacy** | | | |
| R23 | A partial answer could show a deleted tenant | [Fixed](bugs/partial-answer-shows-deleted-tenant.md) | `TestAPartialAnswerHasNoRowOfADeletedTenant` |
| R23 | Backups keep a deleted tenant's rows | [Fixed](bugs/backups-keep-purged-rows.md) | `TestPurgedRowsExpireWithTheLastBackupFromBeforeThePurge` |
| R23 | Erasing reaches neither a forgotten node's disk nor S3's old versions | **Open** | Nothing was tried, and no test shows it. The cluster cannot reach that disk, and deletes objects only by name |
| **Outages, crashes and hangs** | | | |
| R3 | Checkpoints of the index hung slow disks, and healthy nodes were evicted | [Fixed](bugs/checkpoints-hang-slow-disks.md) | `TestCommitsAndEditsDoNotWaitForALargeCheckpoint`, and six real nodes on capped disks |
| R19 | Health checks add to an overloaded fleet's load | [No bug](bugs/checkpoints-hang-slow-disks.md#the-load-of-health-checks-r19) | They are bounded, and `TestAFaultThatAllNodesShareEvictsNone` |
| R19 | A slow disk once kept its seats | [**Open**](health.md): not reproduced | A repeat did not show it. A fault that has since been fixed may explain it, and so may the disk that all those nodes shared |
| R20 | Balance gave seats to a node in its rebuild | [Fixed](bugs/balance-fills-a-refilling-node.md) | `TestARefillingNodeIsGivenNoSeatForBalance` |
| R28 | One failure during a move gave 503s | [Fixed](bugs/one-failure-during-a-move.md) | `TestOneFailureDuringAMoveRefusesNothing`, `TestABadDiskEndsAMoveForWhichControlWouldWaitLong` |
| R33 | A second failure gave 503s while a zone's seats waited | [Fixed](bugs/second-failure-in-a-zones-wait.md) | `TestByDefaultNoZoneIsWaitedFor` |
| R18 | A large new tenant stopped all writes on 405 nodes | [Fixed](bugs/large-new-tenant.md), and not tried again at that size | `TestALargeNewTenantStopsNoWritesWhileItSpreads` passes on 24 simulated nodes, which have no limit on CPU |
| R34 | Slow writes hold a node to a dozen requests a second | [Fixed](bugs/slow-writes-shed.md) up to 2.75 s. **Open** beyond that | `TestWritesThatTakeTwoSecondsAreNotHeldBack`, `TestWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong`. `TestKnownWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong` is expected to fail |
| R5 | A node ran out of memory in a merge of `bench recover old-queries --size 0.2` | [**Open**](bugs/old-queries-merge-memory.md): not reproduced | One new run ended, with peaks of 189 to 385 MiB. The likely cause was fixed in efa3fb3, which `TestMergesOnManyCoresStayWithinASmallBudget` checks |
| R15 | S3 that answers only for the label was not noticed | [Fixed](bugs/s3-answers-only-for-the-label.md) | `TestAServerThatAnswersOnlyForTheLabelIsNoticed` |
| R16 | An index with a corrupt inode could not be replaced | [Fixed](bugs/corrupt-inode-of-the-index.md) | `TestAnIndexWithACorruptInodeIsReplacedAgainAndAgain` |
| R17 | A bucket's own disk had no reserve | [Fixed](bugs/bucket-disk-no-reserve.md) | `TestRowsAreFlushedToABucketWhoseOwnDiskIsFull` |
| R24 | A deadlock among a query's locks did not fail `/-/healthy` | [Fixed](bugs/query-deadlock-unseen.md) for mutexes. **Open** for channels and semaphores | `TestADeadlockThatNoProbeReachesMakesANodeUnhealthy`. No deadlock of either kind is known |
| **Other promises** | | | |
| R11, R42 | A rebuilt control forgot a `forget`, a drain and a throttle, and the simulated operator hid that | [Fixed](bugs/rebuild-forgets-commands.md). [So is](bugs/old-control-hides-commands.md) the case of a control on old disks | `TestCommandsOutliveControlsDisksAsSoonAsTheyAreAnswered`, `TestACommandThatFewNodesHaveStoredSaysSo`. That operator now repeats only after such an answer. `TestACommandToAnOldControlHidesNoEarlierOne` |
| R13, R21, R22 | Rows on two copies after a rebuild, placement that did not come to rest, and one slow convergence | [**Open**](bugs/unexplained-waits.md): not reproduced | Five runs on 15 to 18 real nodes showed none. On 48 to 60 simulated nodes, only a few shelves went on moving. The causes are inferred, and the larger runs were not repeated |
| R25 | Two alerts were silent | [Fixed](bugs/silent-alerts.md) | `deploy/alerts_test.yml` |
| | Twelve false statements and 35 contradictions in the manual | [Fixed](bugs/false-statements.md) | Each change of code has its test there. No test shows a sentence to be true |
| | Three more alerts, the dashboard, the image's `/tmp`, and `ok-to-stop` in a container | [Fixed](bugs/deployment-files.md) | `deploy/alerts_test.yml`, `TestDashboardQueriesParseAndKeepToOneCluster`, `TestTheImageHasATemporaryDirectory`, `TestOkToStopRunsWithANodesEnvironment` |
| | The faults [outside the model](../docs/guarantees.md#outside-the-model) narrow the promises | **Open**, but three entries have gone and four are narrower. One is new: a doubt that is dismissed wrongly | `TestRule14AnOldDiskBesideALostOneIsADoubt`, `TestACloneIsRefusedWhileOnlyPeersReachTheNode`, `TestTwoEmptyDisksHaltAShardOnlyOnOtherMachines`. The rest is [argued](silence-and-length.md#what-stays-outside-the-model) |
| **Tests that were loosened** | | | |
| R38 | Fewer rounds, flipped bytes and seeds in three tests of backups | Fixed | `TestBackupsWhileNodesFailAndRowsMove` has 12 rounds and shelves of 2,000 bytes again, `TestEveryFlippedByteIsFound` every 7th byte, and `TestBackupsAndExpiriesAtOnce` 300 seeds |
| R39 | A sum stood in for what each member knows after a restore | Fixed | `TestTheMembersKnowRestoredRowsAtOnce` requires the exact count on each of the three |
| R40 | A story no longer had keepers that were really away | Fixed | `TestABackupWithTwoKeepersAwayHasAllThatTheThirdHolds` |
| R41 | The check of three zones joined two instants | Fixed | `checkThreeCopies` in the simulator judges each instant by itself |
| R43 | Joins had 8 seeds in place of 50 | Fixed | `TestSeedsWithJoins` |
| R43 | Restarts while control has lost its data excuse a doubt | No bug | [Rule 9](../docs/replication.md) requires that doubt |
| R43 | The largest etcd transaction may time out and then land | No bug | The simulator's store fails commits that then land, so storms cover what control does next |
| **Tests that failed now and then** | | | |
| R46 | The wide split took 189 s of its 240 under the race detector | No bug: the test is slow by its own setting | `TestWideSplitIsFetchedABlockAtATimeThroughARestart` allows one byte a cycle, so it needs 500 cycles, and each gets an offer with the claim of 500 outputs. Those took 158 of its 198 s on two cores of a busy machine. CI gives it four. No one step takes most of a cycle. Its run on S3 with TLS timed out once more, beside a load of twice the cores, so CI needs an idle machine |
| R47 | `TestMovingTarget` failed once | Fixed in the story | Of seeds 34 to 201, only 175 failed: the repair ended before the second split, so no promise was broken. The story now keeps the last fetches back until then, and 90 seeds pass |
| R48 | The overload story failed once | **Open**: not reproduced | `TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput` passes on seeds 1 to 33 at d3e39d4, and on 34 to 201 since. The record does not say how it failed |
| R49 | The test of old control disks hung | Fixed in 7a7b210, and two [more](bugs/two-failed-joins-stop-five.md) [faults](bugs/hung-control-disk-blocks-rejoining.md) of rejoining since | `TestOldAndLaggingControlDisksWaitForTheGoodOne` passed five runs of five under the race detector, in 8 to 10 s each |
| R50 | Two peaks of memory were within 23 MiB of their limit | [Fixed](bugs/stalled-collection-memory.md) | `TestTheBrakeWaitsForOneCollectionAndOnlyIfItIsBehind`. `TestMergesOnManyCoresStayWithinASmallBudget` took 319 MiB of 256 once before that fix, and 197 to 205 in six runs under load after it. `TestARestartWithLessMemoryReplaysWithinIt` took 190, in one run before it |
| R51 | The recorded history counts a timeout against the cluster | No bug | It is meant to, so CI runs it alone. The stall was the test proxy's, and was fixed in 502802e |
| **Suspected losses** | | | |
| | A read error during replay deletes the log | [Fixed](bugs/unreadable-log-dropped.md) | `TestAReadErrorDuringReplayLosesNothing` |
| | A passing read error gets the index overwritten | [Fixed](bugs/unreadable-log-dropped.md) | `TestAStartWaitsForAnIndexThatCannotBeRead`, `TestAnIndexThatNeverReadsIsKeptAndRebuilt` |
| | `salvage` through stale routes gives the last copy to drained nodes | [Fixed](bugs/restore-goes-to-drained-nodes.md) | `TestASalvageThroughANodeWithOldShelvesReachesThePresentKeepers` |
| | `salvage` takes an unreadable file for nothing to give | [Fixed](bugs/salvage-stops-at-bad-sector.md) | `TestSalvageGoesOnPastAFileThatCannotBeOpened` |
| | A kept log goes for age or room while it has the last copy | [Fixed](bugs/served-log-deleted.md) | `TestAKeptLogWithTheLastCopyOutlivesErrorsAgeAndPurges`, `TestAStartOnAFullDiskKeepsTheLogOfALostPart` |
| | `Sweep` acts on answers that are 30 minutes old | [Fixed](bugs/sites-that-delete.md) | It now deletes a file only if its own node holds the writes again, on closed days too. In `TestABadBlockCostsOnlyItsKeys` the answer is a false yes, and the file must stay |
| | A proxy's page passes for a merge's output, a deletion or a backup's file | [Fixed](bugs/s3-page-saves-parts.md) | `TestAStaticPageIsNoAnswerToAnyRequest` |
| | An [old](bugs/old-control-revives-deletion.md) or [flipped](bugs/control-db-flip-undoes-undo.md) record of control revives a deletion | Fixed | `TestRule15AnOldControlDoesNotBringBackADeletion`, `TestAnEntryThatVanishesOrGoesBackIsDamage` |
| | A freeze of control counts as a deletion's grace | [Fixed](bugs/paused-control-counts.md) | `TestAPauseOfControlBringsNoPurgeNearer` |
| | A scrub adopts a part without syncing it | [Fixed](bugs/adopted-part-not-synced.md) | `TestAPartThatIsCopiedInIsSyncedBeforeItCounts` |
| | `backup create` reuses archived objects, and says `whole` | [Fixed](bugs/backup-reuses-archived-files.md) | `TestABackupWithAnArchivedFileIsNotWhole` |
| | A wiped stand-in is ready while its rows are short of a copy | [Fixed](bugs/ready-while-successor-is-away.md) | `TestAWipedStandInDoesNotWaitForTheShelvesOfTheNodeThatItAwaits`, `TestAWipedNodeMakesUpForTheSuccessorToItsSeat` |
| | An emptied S3 prefix, or a bucket that is not mounted, is ready at once | [Fixed](bugs/empty-bucket-ready.md), [also](bugs/ready-before-its-bucket-is-seen.md) if S3 is away at the start. [**Open**](bugs/unseen-bucket-ready-with-the-site.md) if the whole site starts so | `TestANodeWithAnEmptyOrOldBucketIsNotReady`, `TestAnEmptiedBucketThatIsAwayAtTheStartIsWaitedFor`. `TestKnownAnEmptiedBucketIsWaitedForInASiteThatRestartsWhileS3IsAway` is expected to fail |
| **Suspected wrong answers** | | | |
| | PromQL and look-ups are short across midnight or a purge | [Fixed](bugs/export-across-midnight.md) | `TestAReadKeepsTheHorizonWithWhichItBegan`, `TestAReadFailsIfItsFirstDayIsPurged`, `TestAReadFailsIfItsTenantIsPurged` |
| | Two active controls give a short answer | [Fixed](bugs/two-active-controls.md): the old one stands down, and [its records count no more](bugs/two-controls-two-quorums.md), [at the same addresses](bugs/two-controls-at-the-same-addresses.md) and [at higher epochs](bugs/old-machines-hide-a-move.md) too. [**Open**](bugs/control-yields-to-old-machines.md): the new one may stand down, which gives no wrong answer | `TestSeedsWithRivalControls`, and the tests in those pages. `TestKnownControlDoesNotYieldToOldMachinesThatRestart` is expected to fail |
| | A flipped bit brings back an old record of a shard | [Fixed](bugs/control-db-flip-undoes-undo.md) | `TestAnEntryThatVanishesOrGoesBackIsDamage` |
| | `forget`, `accept` and an abandoned move edit a record from an old disk of control | [Fixed](bugs/old-control-and-a-lost-disk.md) | `TestWhatWasLoadedChangesOnlyOnceItIsConfirmed`, `TestRule15AForgetDoesNotHideThatARecordIsOld` |
| | Salvage settles a doubt by a count alone | [Fixed](bugs/salvage-settles-with-snapshot.md) | `TestOnlyAnOperatorCanTellTheDiskOfACrashedNodeFromASnapshot` |
| | `verify` misses rows that are handed over between its two reads | [Fixed](bugs/verify-undercounts-late-rows.md) | `TestVerifyFindsDamageInRowsThatAreHandedOverWhileItRuns` |
| | Pairs of native histograms count a reset twice | [Fixed](bugs/pair-counter-leaps.md) | `TestAPairCountsAsTheTwinThatSawEverything`, `TestASwitchBetweenHistogramsIsNoReset` |
| | A twin that is far ahead counts as an increase | [Fixed](bugs/pair-counter-leaps.md). [Later also](bugs/pair-quiet-counter-leaps.md) for twins within 1/32 of each other | `TestAPairKeepsEachResetOnceAtASwitch`, `TestNoChangeDependsOnTheDifferenceBetweenTwins` |
| | `without` groups series that differ in `__unit__` otherwise than the engine | No bug | The engine adds `__type__` and `__unit__` to the labels of a `without` before it hashes. `sum without(pod)(m)` over two such series gave 2 both ways, and `TestPushdownAgreesWithTheEngine` draws the case |
| | A native import's times differ below 64 bits of precision | [Fixed](bugs/old-vm-block-misread.md) | The case "rounded" of `TestANativeBlockIsReadInOneLayoutOrRefused` |
| | Lone surrogates in OTLP's JSON merge series | [Fixed](bugs/lone-surrogates-merge-series.md) | `TestHalfOfACharacterRejectsOnlyItsSeries` |
| | A node's time trails, so a query with no `time` misses a row that was just saved | [Fixed](bugs/paused-node-answers-the-past.md) for late replies. [So are](bugs/query-time-trails.md) the quickest reply's delay, and a start's first reply | `TestOnlyALastingDifferenceSetsANodesTimeBack`, `TestLateRepliesFromControlDoNotDateAQueryInThePast` |
| **Suspected crashes and hangs** | | | |
| | No peer handler or scan recovers from a panic, and a hedge repeats the call | [Fixed](bugs/read-panic-ends-node.md) for reads | `TestABugFailsOnlyItsRead`. A panic elsewhere still ends the process, by design |
| | A control process waits 30 s for a dead member's name | [Fixed](bugs/dead-name-delays-joins.md) | `TestAProcessWhoseNameIsGoneIsLapsed` |
| | etcd obeys `HTTPS_PROXY` | [Fixed](bugs/etcd-obeys-proxies.md) | `TestControlProcessesUseNoProxy` |
