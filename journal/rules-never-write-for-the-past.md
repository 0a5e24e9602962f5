# The ruler never writes for the past

## Problem

Up to 0.7.1, a group filled in the slots that it had missed. To fill one in rightly, it had to know that senders had caught up, that other groups had filled in theirs, and that no earlier write for that slot would still turn up.
Each of those was a guess. Five rounds of fixes each bred a bug, and these were left:

| Bug | Cause |
|---|---|
| [earlier-rule-reads-held-recording](bugs/earlier-rule-reads-held-recording.md) | Rules waited one by one, so one saw another's wait as an absence. |
| [silent-series-delays-alerts](bugs/silent-series-delays-alerts.md) | Silence was taken for a slow sender. |
| [second-stale-marker](bugs/second-stale-marker.md) | The present was written before the past. |
| An annotation held its alert | Only one kind of refusal was let through. |
| Gaps that nobody traced | Slots were given up or held in ways that no counter showed. They were never reproduced, and both paths that fit are deleted. |
| Two answers for a slot | Pledges were forgotten when two members restarted. |

## Options

| Option | Outcome |
|---|---|
| Patch making up a sixth time | Rejected. No wait is long enough for [every sender](bugs/late-backlog-short-recordings.md), and a row cannot be replaced. |
| No making up, and a wait by the clock alone | Rejected. A sender that is still replaying after 45 s makes recordings short, which 0.7.1 avoided. |
| **No making up, and a wait that begins again while late rows arrive** | Chosen. |

A slot is now evaluated while it is due, or is counted as missed. Four smaller decisions follow.

### Seeing a replay

0.7.1 asked for the oldest of the series' latest rows. That is as old for a series that has ended as for one whose sender is slow. A group now asks the same question about one past time twice, and compares the answers. Only a row that has arrived can change one.

| Question | Outcome |
|---|---|
| How many rows there are | Not built. It shows that late rows arrive, but not how late, so a sender that is always late would hold its groups for the whole hour. |
| Each series' newest row, at the present | Not built. It needs `ts_of_last_over_time`, which is experimental. With a subquery in its place, a series that gets a stale marker seems to get an old row. |
| **How many series have their newest row in each second, at a fixed time** | Chosen. The answer is small, and the oldest second that has gained a series is how far the slowest sender has come. |

A row counts as late from 10 s on, since Prometheus holds a batch for up to 5 s. The last 10 s of a sender's lag are therefore covered only by the 45 s that follow.
In the simulator, that was enough for senders at 1.25 times their usual pace and faster. At 1.15 times, one recording lacked 3 s of rows.

### Readers of a gap

With gaps that stay, a reader in another group would see a recording as absent after any outage of over five minutes. The design that this work began from deleted all waits between groups, and so missed that.
A rule now waits until each recording that it names has a row again. Waiting as one tenant was rejected, since one slow sender would hold all of its alerts.

The first version asked again after each takeover in the five minutes after an outage. A source that was itself changing hands then cost its readers a slot, so the next evaluator is now told that the sources have resumed.
Groups that record one name all count as sources, unless fixed labels tell them apart.

### Trying again within a slot

Making up had also covered a refusal of a second, which would otherwise cost a daily rule its day. A refused rule is now tried again while its slot is due. That one path also resumes rules when a wait ends, and replaced `resumeAlerts` and `postpones`.
A refusal by the tenant's limits is not tried again, since that would only add to the excess.

### One answer after two restarts

| Option | Outcome |
|---|---|
| Save pledges on disk | Not built. It adds two syncs to each evaluation. |
| **A member counts only for slots since it began to serve the shard** | Chosen. Any two pairs of members share one, and that one has forgotten nothing. It costs the slot that is due when two restart. |

A node of 0.7.1 always counts, so the fix holds once none is left. Pledges also name the series that a write begins. A new evaluator fetches them and ends those series, which making up had done in passing.

## Results

Drawn rules through six faults equalled Prometheus's manager on the slots that ran, in each of 120 seeds of the simulator. No slot was missed outside a fault and its wait, and the counter was never below the slots that were.

A real Prometheus 3 then scraped 1,000 series each second, and wrote them to two tenants of three nodes. The nodes were killed for five minutes. One tenant's queue had the defaults, and caught up 10 s after they were back.
The other was throttled, and took 207 s. Each tenant had three groups that count rows and alert on the count, at 5 s, 15 s and 1 m, and three that copy those recordings and alert on their absence. Each line is one run:

| Nodes | Short recordings | Alerts | First row after the gap, default queue | Throttled queue |
|---|---|---|---|---|
| 0.7.1 | 0 | 0 | No gap | No gap |
| This change | 0 | 0 | Up to 52 s after the nodes were back | 225 to 244 s |
| Both, with a node upgraded and another taken back during the replay | 0 | 0 | Up to 51 s | 228 to 248 s |

The manual's recipe with `promtool` and `import-blocks` then filled a gap of 545 s with 109 rows, none of them short.

## What is worse than in 0.7.1

- Gaps stay, and a range over one has fewer rows.
- A sender that is silent for over 45 s after an outage makes recordings short. 0.7.1 waited up to four minutes.
- An alert waits with its group's recordings, even if it reads none of them.
- After a tenant's rate limit has refused two groups, the reader may resume one slot before its source, and then reads that one's last row.

## The tests that were replaced

Package `lab/rulegaps` has the check that replaced "a row at every slot". A slot has exactly one row, or a fault touches it and it is counted. A fault of one node lasts for the 10 s of a takeover, and an outage until the end of its stated wait.
No workload, seed or timing has changed, unless a row below says so. These tests keep their names and their other checks, and use that one:

`TestAnotherNodeTakesOverAGroupAndItsPendingAlert`, `TestGroupsWaitForEachOtherWhileQueriesAreSlow`, `TestARefusedQueryResolvesNoAlert`, `TestTwoEvaluatorsAtOnceRecordEachSlotOnce`, `TestAGroupMarksOnlyItsOwnSeriesStale`,
`TestAnOutagesRecordingsWaitForItsRows`, `TestWithOneLinkCutEachSlotHasOneAnswer`, `TestAWriteThatIsStoredLongAfterATakeoverIsTheSlotsOnlyAnswer`, `TestSeriesWithNoSteadyPaceDoNotPassForASlowSenders`,
`TestRulesWaitWhileQueriesWorkAndNothingIsSaved`, `TestASourcesOffsetDoesNotHoldUpItsReaders`, and `TestAGroupMovesWithItsAlertsWhenItsNodeIsKilled` on real processes.
The history checker uses it too, but cannot check the count, since its nodes lose their counters.

These were also renamed, since their names promised a filled slot:

| Was | Is |
|---|---|
| `TestNoSlotIsLeftOutWhenGroupsChangeHandsAgainAndAgain` | `TestEachSlotIsRecordedOrCountedWhenGroupsChangeHandsAgainAndAgain`. Its takeovers get 3 s more, for the calls that it delays. |
| `TestWhatOneRuleHasMissedIsMadeUpAfterATakeover` | `TestWhatOneRuleMissesIsCountedThroughTakeovers` |
| `TestAlertsStayAsTheyAreWhileQueriesAreRefusedAndRecordingsAreMadeUp` | `TestAlertsStayAsTheyAreWhileQueriesAreRefusedAndMissedSlotsAreCounted` |
| `TestARuleThatReadsItselfOrALaterRuleIsNotMadeUp` | `TestARuleThatReadsItselfOrALaterRuleGoesOnFromItsLastRow` |
| `TestMadeUpRecordingsHaveTheirStaleMarkers` | `TestRecordingsAroundGapsHaveTheirStaleMarkers` |
| `TestWhatAQuietRuleMissesInATakeoverIsMadeUp` | `TestWhatAQuietRuleMissesInATakeoverIsCounted` |
| `TestARuleThatSharesItsNameIsMadeUpAfterATakeover` | `TestWhatARuleThatSharesItsNameMissesIsCounted` |
| `TestARefusedRuleThatWasQuietIsMadeUpAfterATakeover` | `TestWhatARefusedRuleThatWasQuietMissesIsCounted` |
| `TestAWriteThatIsStoredInPartIsCompletedAfterATakeover` | `TestAWriteThatIsStoredInPartIsCountedAfterATakeover`. Its kill comes 3 s after the fault begins. |
| `TestASeriesFirstSlotIsMadeUpAfterATakeoverThoughARivalHasRowsInIt` | `TestASeriesFirstSlotsAreCountedThoughARivalHasRowsInThem` |
| `TestARuleThatTakesMostOfItsIntervalIsMadeUp` | `TestARuleThatTakesMostOfItsIntervalMissesOnlyItsRefusedSlots` |
| `TestAMadeUpRecordingWaitsForThoseOfAnotherGroupThatItReads` | `TestNoRecordingIsMadeFromAnotherGroupsGapAfterwards` |
| `TestASlowSpellDoesNotLetARecordingReadAGapThatWillBeFilled` | `TestAfterASlowSpellARecordingHasCountedTheRowsThatThereAre` |

These changed in more than that:

| Was | Is | Why |
|---|---|---|
| `TestDrawnRulesStayRightThroughFaults`, and its twin with Alertmanager | The same, with `drawn.Follow` | Prometheus's manager now runs just the evaluations that the cluster ran, and every row must be equal. That adds `ALERTS`, the rules that read themselves or `ALERTS`, and the times of each notice, which were left out. |
| `TestARuleWaitsForTheRecordingsThatItLooksBackOn` | `TestARuleCountsTheRecordingsThatThereAre` | A count over a gap is lower. It must equal PromQL's over the stored rows. |
| `TestASlowSpellCountsNeitherAnOutageNorTheTimeBeforeATakeover` | `TestASlowSpellAfterAFaultLeavesNoSlotUncounted` | The same. |
| `TestAnAlertWaitsForTheMissedSlotsOfARuleThatTakesMostOfItsInterval` | `TestAnAlertThatCountsARecordingsRowsFiresOnlyWhileItsGapIsInRange` | The same, for an alert, which now fires. |
| `TestAMadeUpRecordingWaitsForANamesakeThatIsOverALimit` | `TestARecordingReadsWhatThereIsOfANamesakeThatIsOverALimit` | The same, and the refused slots must stay empty. |
| `TestAfterALimitARecordingResumesNoSoonerThanItsSource` | `TestAfterALimitARecordingReadsWhatThereIsOfItsSource` | That wait is deleted. Only one slot may read an old row. |
| `TestASourceThatIsAlwaysRefusedHoldsUpItsReadersForFiveMinutes` | `TestASourceThatIsAlwaysRefusedHoldsUpNoReader` | The alert must come in 30 s. |
| `TestASenderThatNeverReturnsDelaysOnlyRecordingsAndTheirReaders` | `TestASenderThatNeverReturnsDelaysNoRule` | All rules must run after 80 s. |
| `TestAKillBeforeAWriteCostsOnlyItsSlotAndOnlyIfTheAnswerHasChanged` | The same, with an interval of 20 s for 2 s | Its slot must still be due after the takeover. |
| `TestAnOutagesRecordingsWaitForASlowSender`, `TestRecordingsWaitForAsLongAsASenderGains` | The second, with three cases | Their senders were silent for 120 and 90 s. The longest silence is now 40 s, and one outage is longer than the lookback. |
| `TestKnownRecordingsHaveTheBacklogOfASenderThatWasSilentForFiveMinutes`, and the late retry above | `TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit` | It shows both sides of the stated limit, by default and raised. |
| `TestASelectorOfSeveralMetricsWaitsForASlowSender`, `TestAlertsWaitForAHeldRecordingThroughItsTakeover` | The same, with a sender that replays | Silence no longer holds a recording. The first has a group for each rule, so that neither covers for the other. The second's outage is 45 s for 30, so that the replay outlasts the takeovers. |
| `TestAnAlertDoesNotWaitForAHeldRecordingThatOnlyItsAnnotationReads` | `TestAnAnnotationThatIsRefusedKeepsItsTextOrShowsTheError` | A group now waits as a whole, so it uses three kinds of refusal. |
| `TestKnownASeriesThatEndsInAGapHasOneMarker` | `TestASeriesThatEndsInAGapHasOneMarker` | The marker is due where the rule resumes. |
| The other two `TestKnown` tests of rules | The same, without their marks | They pass. |
| `TestNoEvaluationBeginsJustBeforeItsGroupPassesToAnOldNode`, `TestBesideAnOldNodeOnlyRecordingsThatOtherGroupsReadSkipTheirWait` | Deleted | They tested code for running beside 0.7.0, which is deleted. |

Rows do not show two things that a fault can do: an alert's evaluation whose rows were not saved, and a write that arrived after later slots had run. At a difference, `drawn.Follow` tries each of those for the evaluations that a fault touches, and the rest must then be equal.
The six faults needed that in none of 60 seeds, so `TestDrawnRulesStayRightThoughWritesAreLateOrLost` causes both on purpose.

The planted bugs in making up went with it. Others were planted in the counting, the retry, the replay, the wait for sources, the annotation and the pledges.

`TestAnOutageBesideTheLastPatchFiresNoAlert` was deleted with the code for 0.7.0, which left no test of rules through a fault beside an older node. It is back as `TestAnOutageBesideThePreviousReleaseFiresNoAlert`, against the real 0.7.1, and now goes on until every rule runs again.
It passed 3 runs of 3 with `ruler/v7.go` turned off, as the simulator's stories do. Only the new unit tests of that file's three functions fail then.

**Still to do.** The history checker's check of gaps excuses every slot from the first episode on. It takes each episode for an outage, which excuses at least 30 s after its end, and the next episode begins after 1 s.
It still finds a row that is doubled or off its schedule, and a group that never resumes. To mend it, give a tolerated episode only its faults' spans and a takeover each, and follow some episodes with a calm that outlasts the wait.
The check should then fail a run in which too few slots were outside all faults.

### Earlier bugs whose reproductions required a filled slot

| Bug | Now tested by |
|---|---|
| [made-up-before-senders-catch-up](bugs/made-up-before-senders-catch-up.md) | `TestAnOutagesRecordingsWaitForItsRows` |
| [made-up-recordings-count-twice](bugs/made-up-recordings-count-twice.md) | `TestRecordingsAroundGapsHaveTheirStaleMarkers` |
| [takeover-skips-a-namesake](bugs/takeover-skips-a-namesake.md) | `TestWhatARuleThatSharesItsNameMissesIsCounted` |
| [takeover-skips-a-quiet-rule](bugs/takeover-skips-a-quiet-rule.md) | `TestWhatAQuietRuleMissesInATakeoverIsCounted` |

The pages in `bugs/` name their tests as they were then. The tables above lead to the present ones.

## What an independent tester found

Each of these gave a wrong recording or a false alert on real processes, and 0.7.1 did not. Their stories are in `ruler_resuming_test.go`.

| Find | Cause | Fix |
|---|---|---|
| A reader with a `query_offset` read its source's gap once the source had changed hands | The time of resuming was only in the evaluator's memory. | It travels with the group's progress. An evaluator that lacks it takes its own first slot. |
| A reader of `ALERTS` took another group's wait for an absence | Only recordings were sources. | Every rule is one. |
| A sender's series was not watched if a rule recorded its name | Inputs were left out by name. | All are watched, and rows at a recording group's own instants are ignored. |
| A replay of series with a row a minute passed for silence | The rows came less often than the wait lasted. | The wait allows for the time between an input's last two rows. Each look also moves its question forward, which costs a second query. |

A series with a single row before the outage shows no spacing, and still failed on real processes, so it gets the longest. Two other ways were weighed for the last one. Watching the tenant's `up` would let one slow sender hold every group. Waiting for as long as the sender was last seen to lag would miss the first late row.

The new stories showed one more. A rule such as `vector(1)` runs during the wait, and after a quick takeover its row hid the outage, so the group did not wait at all. Such rows now count only if they are from before the shard began to serve.

The tester also showed that later rules run after one that `active_series`, `query_series` or `query_samples` has failed, as in 0.7.1 and Prometheus. The manual had just begun to say otherwise, and is corrected.
Holding them would blind every alert on that recording for as long as the tenant stays at its limit.
