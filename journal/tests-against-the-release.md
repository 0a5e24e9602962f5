# Running the new tests on the release

A test for a fault proves little until it has been seen to fail. Most of the tests for the faults of a10462f were written beside
their fixes, and few had been run on a10462f itself. This is the check of each.

| Mark | How it was shown to fail |
|---|---|
| Source | The test was copied into the source of a10462f, with its imports renamed. Assertions on fields that do not exist there were left out |
| Binary | The test in `test/` drove the binary of a10462f |
| Removed | It cannot compile on a10462f. It failed on this code with the fix taken out by hand |
| Planted | Likewise, but the removal is a planted bug, which CI runs. It was not run again for this page |

The reason for each failure was read. A test that failed only over a message's wording or a missing field was run again without
that assertion, or another test of the same fault is listed.

## What the check found

- **One story passed on the release.** `TestADoubtDoesNotEndByControlsSlowClock` started the wiped nodes two seconds after
  control, and the fault needs about twenty. It now does both.
- **The test of overload on real processes does not show the collapse.** On a10462f it fails only because a counter is missing. The
  deadlock and the exemption are each caught by another test. The collapse itself is measured by [a benchmark](overload.md).

## Deletion

| Fault | Test | Shown by | There it gives |
|---|---|---|---|
| A machine with control and a node boots a year ahead | `TestAMachineWithControlAndANodeBootsAYearAhead` | Source | Two nodes vouch without a saved row |
| All clocks are a year ahead for ten seconds | `TestAllClocksAreAYearAheadForTenSeconds` | Source | A silently short answer |
| A flipped bit in a frame | `TestEveryFlippedBitIsNoticed` | Source | The frame is accepted. No story flips the bit in a node's memory |
| `--retention 2M` or `3m` | `TestARetentionUnderADayIsRefused` | Source | Accepted |
| A shortening cannot be undone | `TestAShortenedRetentionCanBeUndone` | Source | 0 of 40 series |
| A node judges by its own clock while it waits for control | `TestANodeThatWaitsForControlDoesNotJudgeByItsOwnClock` | Binary | 400 |
| Control's slow clock ends a doubt | `TestADoubtDoesNotEndByControlsSlowClock` | Source | Two nodes vouch without a saved row |

## Owners and holders

| Fault | Test | Shown by | There it gives |
|---|---|---|---|
| Another cluster's directory | `TestAnotherClustersDiskIsRefused` | Source | It is let in |
| Another cluster's bucket, seal or directory | `TestAnotherClustersFilesAreRefusedAndUntouched` | Binary | The node serves in all six cases |
| Empty machines with the ids of healthy nodes | `TestAnIDIsRefusedWhileItsHolderIsHeard`, `TestTheIDsOfRunningNodesAreRefused` | Source, binary | They are let in |
| A replaced machine boots again | `TestADisplacedDiskWaitsUntilItsSuccessorIsGone` | Source | It is let in |
| Two old disks under an empty control | `TestRule9TwoOldDisksUnderARebuiltControlAreADoubt`, `TestTwoOldDisksUnderAWipedControlAreADoubt` | Source, binary | Converged, with no doubt |
| A restart of control hides a rollback | `TestRule9ARestartOfControlHidesLittleOfARollback` | Source | Two nodes vouch without a saved row |
| One node that is ahead rewrites the rest | `TestOneDiskThatIsAheadPutsOnlyItsOwnShardsInDoubt` | Planted | |
| A stuck recovery does not say why | `TestAStuckRebuildSaysWhy` | Source | Another reason |
| A disk that turns up cannot be used | `TestSalvage`; what may settle a doubt is in `salvage_test.go` | Binary; planted | No such command |
| A hole over writes that were never saved | `TestRule12AnUndecidedWriteIsInheritedWithItsRows` | Source | The hole |

## Input

| Fault | Test | Shown by | There it gives |
|---|---|---|---|
| One bad OTLP point | `TestABadOTLPPointCostsNoOther` | Source | 0 of 997 rows |
| OTLP sources merge | `TestDifferentOTLPSourcesAreDifferentSeries` | Source | 3 of 33 series |
| `null` in an import | `TestNullIsAStaleMarkerUnlessItIsMarkedAsANaN` | Source | A NaN |
| `extra_label` on writes | `TestExtraLabelsAreSetOnEverySeries` | Source | Ignored |
| `extra_label` and `extra_filters[]` on reads | `TestFiltersHideOtherSeriesFromEveryCall` | Source | Ignored |
| Import of a partial export | `TestImportTakesAPartialExportOnlyIfAsked` | Source | 204 |
| `start` in milliseconds | `TestLookupsTakeMilliseconds` | Source | An empty export |
| Limits of `500.000` or `0.5`, a second document | `TestBadFilesNameTheFault` | Source | All accepted |
| An unknown variable | `TestAMisspeltVariableStopsTheCommand` | Binary | Not mentioned |
| `500Mb` | `TestASizeIsReadAsMeantOrRefused` | Source | Accepted |
| A token file with a BOM | `TestCredentialsAreReadAsWindowsSavesThem` | Binary | The command fails |
| Zone `A` beside `a` | `TestAZoneIsTheSameInAnyLetterCase` | Binary | Two zones |
| Two incidents with one id | `TestTwoIncidentsHaveDifferentIDs` | Source | One id |
| Two values at one time | `TestTwoValuesAtOneTimeAreReported` | Source | No warning |
| A histogram's schema above 8 | `TestHistogramsFinerThanSchema8AreReduced` | Source | Rejected |
| A 200 from S3 that is no listing | `TestAPageThatIsNotFromS3IsNeitherAnEmptyBucketNorASavedObject` | Source | An empty bucket |
| A cut export over HTTP/1.0 | `TestAnExportOverHTTP10ShowsThatItsNodeDied` | Binary | A clean end |
| A body that ends early | `TestABodyThatEndsEarlyCanBeSentAgain` | Source | 400 |
| Old series count as active | `TestOldRowsAreNotActive` | Source | 400 |
| A backfill under a longer retention | `TestALongerRetentionTakesOlderRowsUnlessTheirDayWasPurged` | Source, its first half | No node has the rows |
| `cpu.订单` and `cpu.退款` | `TestOTLPNamesKeepTheirLetters` | Source | `cpu` |
| A multipart look-up | `TestParametersAreObeyedOrRefused` | Source | `match[]` is ignored |

## Guards that no test noticed

The release has these guards, so their tests cannot fail on it.

| Guard | Test | Shown by |
|---|---|---|
| The nine guards of repair | The stories of `shrinking_test.go`, one each | Planted |
| The real fsync | `TestEverySyncReachesTheKernelAndReportsItsFailure` | Removed |

## Overload

| Fault | Test | Shown by | There it gives |
|---|---|---|---|
| Repair and the view deadlock | `TestLocksAreTakenInOrderAndNothingIsCalledBackUnderOne` | Source, with the old package names | `Repairer.mu` is taken under `View.mu` |
| A deadlocked node is healthy | `TestOnlyAProbeThatDoesNotReturnMakesANodeUnhealthy` | Removed | |
| Admission exempts thousands of tenants | `TestThousandsOfTenantsAreHeldBackLikeOne` | Removed | Nothing is held back |
| Work for a sender that has given up | `TestNothingIsSavedForASenderThatHasGivenUp` | Removed | |
| An empty control allots a byte a second | `TestAnEmptyControlAllotsAUsableRate` | Source | 1 |
| No later rate wakes a copy | `TestAThrottledCopyWakesAtANewRate` | Source | It sleeps on |

## Operations and access

| Fault | Test | Shown by | There it gives |
|---|---|---|---|
| An empty node is ready at once | `TestEveryDiskIsReplacedInTurn` | Binary | Ready while it lacks writes |
| `forget` loses rows | `TestForgettingANodeWhosePeersAreDownIsRefused`, `TestForgettingOneOfTwoStoppedNodesNeedsForce` | Source, binary | It succeeds |
| A forgotten id cannot return | `TestAForgottenIDReturnsOnAnEmptyDisk` | Binary | The node exits |
| A mistyped bucket | `TestABucketIsMovedOnlyWhole` | Binary, on a directory | It starts, and takes its parts for lost |
| An old index deletes a merge's output | `TestAnOldIndexDoesNotDeleteTheOutputOfAMergeThatItMissed` | Source | The rows are gone |
| Narrowing a doubt while a holder is down | `TestADoubtIsNarrowedOnlyOnceTheMembersKnowWhatEveryHolderHas` | Source | Two nodes vouch without a saved row |
| Writes during a throttled move | `TestWritesDuringAThrottledMoveAreFetchedAtOnce` | Source | The joiner lacks them |
| A partial answer leaves out a former holder | `TestAnAnswerWithAGapHasTheRowsOfFormerHolders` | Source | Rows are missing |
| A drain while the zone's other node restarts | `TestADrainWaitsWhileTheOtherNodeOfItsZoneRestarts` | Source | The seat moves |
| A revoked token's open import | `TestARevokedTokenEndsAnImportThatIsOpen` | Source | 204 |
| `verify` shows labels | `TestVerifyFindsAnIndexThatLies` | Source | The labels |
| A hole refuses a tenant with the same hash | `TestAHoleAndItsReasonStayWithTheTenantThatLostRows` | Binary | 503 |
| Control's `/metrics` refuses basic authentication | `TestControlsMetricsTakeATokenInEitherForm` | Binary | 401 |
