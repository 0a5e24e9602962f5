package main

// rulerBugs each remove one thing that keeps rule groups, their alerts or their recordings right.
var rulerBugs = []bug{
	{"ruler: a refused query counts as an empty answer", "TestARefusedQueryResolvesNoAlert", []edit{
		{"node/ruler/evaluate.go", "p.results[i].warnings = warnings", "p.results[i].warnings, err = warnings, nil"},
	}},
	{"ruler: other nodes hear of no shortfall", "TestAChainOfGroupsRecordsNoOldRowThroughDrawnLimits", []edit{
		{"node/ruler/shortfalls.go", "if s != nil {", "if false {"},
	}},
	{"ruler: a rule waits for a shortfall that it has caused", "TestGroupsThatReadEachOtherResumeAfterALimit", []edit{
		{"node/ruler/lacking.go", "slices.Contains(s.Spans[k].Via, r.noteID) || ", ""},
	}},
	{"ruler: a firing alert is not sent again", "TestARefusedQueryResolvesNoAlert", []edit{
		{"node/ruler/send.go", "now.Sub(a.LastSentAt).Abs() < resendDelay", "!a.LastSentAt.IsZero()"},
	}},
	{"ruler: a takeover forgets the alerts", "TestAnotherNodeTakesOverAGroupAndItsPendingAlert", []edit{
		{"node/ruler/restore.go", "o.rule.alerting.restore(alerts)", "o.rule.alerting.restore(alerts[:0])"},
	}},
	{"ruler: a takeover looks only at the present schedule", "TestWithNoNotesATakeoverFindsTheAlertsOfAFormerSchedule", []edit{
		{"node/ruler/trace.go", "if v == 0 || replaced <", "if true || replaced <"},
	}},
	{"ruler: a node that was cut off keeps its old state", "TestANodeThatWasCutOffLearnsThatItsAlertHasResolvedAndBegunAgain", []edit{
		{"node/ruler/group.go", "if g.lease.Overtaken.Swap(false) || (g.recalled &&", "if g.lease.Overtaken.Store(false); (false &&"},
		{"node/ruler/owners.go", "case !own ||", "case (g == nil && !own) ||"},
	}},
	{"ruler: a node that has stood by keeps its old state", "TestAMemberThatIsReadyLastGoesOnFromWhatTheFirstHasDone", []edit{
		{"node/ruler/lease/lease.go", "l.Overtaken.Store(true)", ""},
	}},
	{"ruler: a group is taken over during its evaluation", "TestAHandOverWaitsForTheEvaluationThatIsUnderWay", []edit{
		{"node/ruler/lease/lease.go", "isFree(key extent.Key) bool {", "isFree(key extent.Key) bool {\nif !t.Abstains() {\nreturn true\n}"},
	}},
	{"ruler: each node has its own instants", "TestAnotherNodeTakesOverAGroupAndItsPendingAlert", []edit{
		{"node/ruler/group.go", "return scheduleOf(g.key, g.stored.Group)", "return scheduleOf(extent.Key{Lo: g.key.Lo + uint64(g.r.View.Self()[1])}, g.stored.Group)"},
	}},
	{"ruler: a refused slot is not counted", "TestARefusedQueryResolvesNoAlert", []edit{
		{"node/ruler/slots.go", "g.r.metrics.givenUp.Inc()", ""},
	}},
	{"ruler: a skipped slot is not counted", "TestGroupsWaitForEachOtherWhileQueriesAreSlow", []edit{
		{"node/ruler/slots.go", "g.r.metrics.givenUp.Add(float64(skipped))", ""},
	}},
	{"ruler: a refused rule is not tried again", "TestARuleThatIsRefusedIsTriedAgainWhileItsSlotIsDue", []edit{
		{"node/ruler/slots.go", "if !r.mayRetry ||", "if true ||"},
	}},
	{"ruler: a slot that is handed over counts as evaluated", "TestAGroupMovesOnceEachWayAndMissesNoSlotWhenAStandInComesAndGoes", []edit{
		{"node/ruler/recall.go", "g.slotAt(now)-g.interval()), nil", "g.slotAt(now)), nil"},
	}},
	{"ruler: a slot that fell to another node counts as recorded", "TestAKillBeforeAWriteCostsOnlyItsSlotAndOnlyIfTheAnswerHasChanged", []edit{
		{"node/ruler/recall.go", "passed || last == due; passed", "passed || last == due; true"},
	}},
	{"ruler: all groups are evaluated at once", "TestGroupsWaitForEachOtherWhileQueriesAreSlow", []edit{
		{"node/ruler/group.go", "if ctx.Err() == nil && g.lease.IsHeld() {", "if place.Leave(); ctx.Err() == nil && g.lease.IsHeld() {"},
	}},
	{"ruler: a stand-in takes groups", "TestAGroupMovesOnceEachWayAndMissesNoSlotWhenAStandInComesAndGoes", []edit{
		{"node/ruler/owners.go", "willing = standsIn", "willing = evaluates"},
	}},
	{"ruler: an evaluation is dropped when its group moves", "TestAHandOverWaitsForTheEvaluationThatIsUnderWay", []edit{
		{"node/ruler/group.go", "g.evaluate(evaluating, ", "g.evaluate(ctx, "},
	}},
	{"ruler: a rule takes a refused one for an absence", "TestARefusedRuleHoldsUpOnlyTheRulesThatReadIt", []edit{
		{"node/ruler/evaluate.go", "if cause == nil {", "if cause == nil || j >= 0 {"},
	}},
	{"ruler: a takeover runs the readers of a refused rule", "TestATakeoverDoesNotRunTheReadersOfARefusedRule", []edit{
		{"node/ruler/evaluate.go", "} else if r.untold {", "} else if false {"},
	}},
	{"ruler: an annotation holds its alert", "TestAnAlertFiresThoughItsAnnotationReadsARefusedRecording", []edit{
		{"node/ruler/alerts.go", "built.Add); isRefusal(e.err)", "built.Add); false"},
	}},
	{"ruler: a deleted group ends another's series", "TestADeletedGroupsSeriesEndUnlessAnotherGroupGoesOnWithThem", []edit{
		{"node/ruler/ending.go", "if !e.continued && e.T", "if e.T"},
	}},
	{"ruler: loading the same group again leaves it below a failed change", "TestAConfirmedChangeOutranksOneThatFailedBeforeIt", []edit{
		{"node/ruler/groups/change.go", "return h.top > h.last || ", "return "},
	}},
	{"ruler: an unfinished restore counts as an accepted loss", "TestRuleGroupsAreRefusedWhileARestoreMayYetChangeThem", []edit{
		{"node/ruler/groups/library.go", "if !gap.Final() {", "if !gap.Accepted {"},
	}},
	{"ruler: a takeover counts no slot", "TestWhatAQuietRuleMissesInATakeoverIsCounted", []edit{
		{"node/ruler/recall.go", "unsure == nil && g.lease.IsHeld() {\n\t\tg.countTakeover", "false {\n\t\tg.countTakeover"},
	}},
	{"ruler: a group resolves a rival's alert", "TestAGroupResolvesOnlyItsOwnAlerts", []edit{
		{"node/ruler/recall.go", " && !o.rivals.mayWrite(e.Metric, e.T)", ""},
	}},
	{"ruler: a takeover changes an alert's text", "TestWithNoNotesATakeoverFindsTheWaitAndTheTextOfAKeptAlert", []edit{
		{"node/ruler/restore.go", "kept > 0 && a.State", "false && a.State"},
	}},
	{"ruler: a takeover asks nobody for notes", "TestAMemberThatWasWipedGetsTheTextsOfManyKeptAlerts", []edit{
		{"node/ruler/recall.go", "g.fetchNotes(ctx)", ""},
	}},
	{"ruler: a series that a late write begins is not ended", "TestASeriesThatALateWriteBeginsIsEnded", []edit{
		{"node/ruler/recall.go", "g.takeOn(open)", ""},
	}},
	{"ruler: a replay does not prolong the wait", "TestRecordingsWaitForAsLongAsASenderGains", []edit{
		{"node/ruler/replay.go", "case reached != math.MaxInt64 &&", "case reached == math.MinInt64 &&"},
	}},
	{"ruler: a look that fails passes for silence", "TestRecordingsWaitForFourOutagesIfEveryLookFails", []edit{
		{"node/ruler/replay.go", "blindOutages = 4", "blindOutages = 0"},
	}},
	{"ruler: a replay is seen only within the lookback", "TestRecordingsWaitForAsLongAsASenderGains", []edit{
		{"node/ruler/replay.go", "t.to-maxBacklog.Milliseconds()", "t.to-lookback.Milliseconds()"},
	}},
	{"ruler: a router keeps its refusals to itself", "TestRulesWaitForASenderThatQueuesAndBacksOff", []edit{
		{"node/ruler/senders.go", "if r.View.Ready() &&", "if false &&"},
	}},
	{"ruler: a member that leaves hands nothing on", "TestMovingAllSeatsIsNoOutage", []edit{
		{"node/ruler/watch.go", "r.leave(old)", ""},
	}},
	{"ruler: recordings take a silent sender for gone", "TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit", []edit{
		{"node/ruler/replay.go", "\n\tg.heedSilence()", ""},
	}},
	{"ruler: a sender that stays late is waited for", "TestTheWaitForASenderThatNeverCatchesUpIsBounded", []edit{
		{"node/ruler/replay.go", "return w.looked-w.gained <=", "return 0 <="},
	}},
	{"ruler: a reader does not wait for another group's recording", "TestNoRuleTakesAnothersWaitForAnAbsence", []edit{
		{"node/ruler/sources.go", "(s.held || s.next == 0)", "false"},
	}},
	{"ruler: a reader does not wait for a later rule's recording", "TestNoRuleTakesAnothersWaitForAnAbsence", []edit{
		{"node/ruler/sources.go", "return p.rules[j].held", "return j < 0"},
	}},
	{"ruler: a reader with an offset reads its source's gap", "TestNoRuleTakesAnothersWaitForAnAbsence", []edit{
		{"node/ruler/sources.go", "s.resumed > p.rowTime(p.slot)", "false"},
	}},
	{"ruler: a member that has restarted counts for a pledge", "TestTwoMembersThatRestartTogetherGiveNoSlotASecondAnswer", []edit{
		{"node/ruler/lease/pledge.go", "if req.Slot != 0 &&", "if false &&"},
	}},
	{"ruler: a pledge binds nobody", "TestAKillBeforeAWriteCostsOnlyItsSlotAndOnlyIfTheAnswerHasChanged", []edit{
		{"node/ruler/lease/pledge.go", "if first.Answer != p.Answer {", "if false {"},
	}},
	{"ruler: a change is not announced", "TestAConfirmedChangeOutranksOneThatFailedBeforeIt", []edit{
		{"node/ruler/groups/change.go", "c.first.Add(h.Series(), h.Dated, uint64(h.Version|intent)", "c.updates.Add(h.Series(), h.Dated, uint64(h.Version|intent)"},
	}},
	{"ruler: a shared poll ignores what only the witness knows", "TestRulesThatShareAPollMissNoSavedRow", []edit{
		{"node/query/witness.go", " || len(other.reply.Known.ClipTo(s.keys).Subtract(own.reply.whole)) > 0", ""},
	}},
	{"ruler: a change is ordered by the clock alone", "TestAnOldDiskAndAWrongClockRevivesNoGroup", []edit{
		{"node/ruler/groups/library.go", "max(v.Time()+1, now.UnixMilli())", "now.UnixMilli()"},
	}},
	{"ruler: a doubt does not cover rule groups", "TestRuleGroupsAreRefusedInADoubt", []edit{
		{"node/query/marks.go", "range doubt.Covers() {", "range doubt.Covers()[:1] {"},
	}},
	{"ruler: a load after a loss stays below the lost change", "TestALostChangeThatIsRestoredUndoesNoLaterOne", []edit{
		{"node/ruler/groups/change.go", "return h.last.Time() <= c.lostUntil", "return false"},
	}},
	{"ruler: a group counts as current at the version that was listed", "TestAChangeThatIsListedBeforeItIsSavedTakesEffect", []edit{
		{"node/ruler/group.go", "g.confirmed = g.stored.Version", "g.confirmed = listed"},
	}},
	{"ruler: a second call takes a new version", "TestAnAbandonedChangeOfGroupsOrLimitsUndoesNoLaterOne", []edit{
		{"node/ruler/groups/ticket.go", "h.Dated, uint64(h.Version)", "h.Dated, uint64(l.headOf(s, 0, l.rt.Now()).top.next(l.rt.Now(), h.Version.hash()))"},
	}},
	{"limits: a change is not announced", "TestAnAbandonedChangeOfGroupsOrLimitsUndoesNoLaterOne", []edit{
		{"node/quota/settings.go", "s.save(ctx, version, []string{Defaults}", "s.save(ctx, 1, []string{Defaults}"},
		{"node/quota/settings.go", " || version > before.version", " && before != nil"},
	}},
	{"limits: members in doubt confirm them", "TestTwoEmptyMembersConfirmNoLimits", []edit{
		{"node/quota/watch.go", "if len(rec.Doubts) > 0 {", "if false {"},
		{"node/quota/watch.go", "(!r.own || ", "("},
	}},
	{"ruler: a second deletion within the minute spares the groups", "TestRuleGroupsOutlastRetentionAndGoWithTheirTenant", []edit{
		{"core/tenant/policy.go", "max(r.AnnexFloor, extent.LastingTime(r.Floor)) + 1", "extent.LastingTime(r.Floor) + 1"},
	}},
}
