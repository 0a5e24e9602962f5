package main

// tenantBugs each remove one guard of deleting a tenant, or of its retention.
var tenantBugs = []bug{
	{"commands: a node takes a fresh basis for a late request", "TestNoAbandonedCommandUndoesALaterOne", []edit{
		{"node/admin/tenants.go", "cmp.Or(epochOf(ctx), &would.Version)", "cmp.Or(&would.Version)"},
	}},
	{"commands: a drain or a throttle has no basis", "TestNoAbandonedCommandUndoesALaterOne", []edit{
		{"control/changes.go", "return basis != nil && (", "return false && ("},
	}},
	{"commands: a forget has no basis", "TestAnAbandonedForgetSparesANodeThatHasComeBack", []edit{
		{"control/changes.go", "return req.Basis != nil && ", "return false && "},
	}},
	{"commands: all means what is open when the request arrives", "TestAnAbandonedCommandForAllSettlesNoLaterDoubt", []edit{
		{"node/admin/basis.go", "b != nil && *b != basisOfAll(ids)", "b != nil && false"},
	}},
	{"commands: a restore that is run again takes no new epoch", "TestAnAbandonedEndOfARestoreLiftsNoLaterMarks", []edit{
		{"control/marks.go", "case begins || ", "case begins && false || "},
	}},
	{"usage: a member that lacks rows counts", "TestUsageIsCountedByAMemberThatHasEveryRow", []edit{
		{"node/usage/activity.go", "if req.Whole {", "if false {"},
	}},
	{"tenants: a deletion has no grace", "TestADeletedTenantIsHiddenAndPurgedOnlyAfterItsGrace", []edit{
		{"control/tenant_floors.go", " && old.Deletion.Since <= ripe", ""},
	}},
	{"tenants: a purge can be undone", "TestADeletedTenantIsHiddenAndPurgedOnlyAfterItsGrace", []edit{
		{"control/tenant_changes.go", "if r.DeletedForGood() {", "if false {"},
	}},
	{"tenants: heads keep a purged tenant", "TestADeletedTenantIsHiddenAndPurgedOnlyAfterItsGrace", []edit{
		{"node/eraser.go", "&& slices.Contains(e.store.UnflushedTenants(p.Keys()), p.Tenant) {", "&& false {"},
	}},
	{"tenants: the grace goes by the wall clock", "TestTheGraceDoesNotPassWhileControlIsDown", []edit{
		{"control/tenant_floors.go", "return d.Waited + t.confirmedFor", "return time.Duration(t.Runtime.Now().UnixNano())"},
	}},
	{"tenants: rows are erased by key", "TestDeletingNowClearsPartsLogsAndLabelFilesInAMinute", []edit{
		{"core/tenant/purges.go", "s.Tenant == p.Tenant && ", ""},
		{"storage/compact/merge.go", "purgesOf[series.Tenant]", "purges.In(rows.TenantRange(series.Tenant))"},
	}},
	{"tenants: an erase copies blocks", "TestDeletingNowClearsPartsLogsAndLabelFilesInAMinute", []edit{
		{"storage/compact/cut.go", " || s.mayLoseRowsOf(b)", ""},
	}},
	{"tenants: the kept log stays", "TestDeletingNowClearsPartsLogsAndLabelFilesInAMinute", []edit{
		{"node/eraser.go", "	first := !e.cleared[p]\n", "	first := false\n	found = nil\n"},
	}},
	{"tenants: a reopened name's old rows stay in the log", "TestANodeThatMissedAPurgeAndAReopeningClearsItsLog", []edit{
		{"node/eraser.go", "return len(remnants) > 0", "return len(remnants) < 0"},
	}},
	{"tenants: a misspelt name is undeleted", "TestAMisspeltTenantIsRefused", []edit{
		{"node/admin/tenants.go", "would.Policies[0].Version == 0", "would == nil"},
	}},
	{"tenants: rows in a log count as gone", "TestUsageWarnsOfADeletedTenantInALog", []edit{
		{"node/usage/remnants.go", "(stored, logged, ", "(stored, logged[:0], "},
	}},
	{"tenants: rows in files that cannot be queried count as gone", "TestUsageWarnsOfADeletedTenantInAQuarantinedFile", []edit{
		{"node/usage/remnants.go", "(stored, logged, ", "(stored[:0], logged, "},
	}},
	{"tenants: labels count as gone", "TestTheSearchForAPurgedTenantFindsItsLabels", []edit{
		{"node/usage/remnants.go", "logged, labelled)", "logged, labelled[:0])"},
	}},
	{"tenants: label files stay", "TestDeletingNowClearsPartsLogsAndLabelFilesInAMinute", []edit{
		{"storage/labelindex/builder.go", "	b.discardPurged(ctx)\n", ""},
	}},
	{"tenants: a node erases only when a policy changes", "TestRowsThatAreFetchedAfterAPurgeAreErasedAgain", []edit{
		{"node/eraser.go", "e.rt.Wait(ctx, grown, sched.Forever)", "_ = grown\ne.rt.Wait(ctx, told, sched.Forever)"},
	}},
	{"tenants: a start is not told the policies", "TestAStartKnowsThePoliciesBeforeItsFirstHeartbeat", []edit{
		{"control/calls.go", "	update.Tenants = s.tenants.After(0)\n", ""},
	}},
	{"tenants: verify expects purged rows", "TestRowsThatAreFetchedAfterAPurgeAreErasedAgain", []edit{
		{"node/verify/purged.go", "purges.Drop(&kept[i].Samples)", ""},
	}},
	{"tenants: a poll brings no policies", "TestANodeWithOldNewsNeitherShowsHiddenRowsNorHidesOthers", []edit{
		{"node/query/poll.go", "p.cfg.View.OverhearTenants(reply.Tenants)", ""},
	}},
	{"tenants: a query of hidden rows asks nobody", "TestANodeWithOldNewsNeitherShowsHiddenRowsNorHidesOthers", []edit{
		{"node/query/policies.go", "	err := q.cover(ctx, sel.Keys())\n",
			"	if q.hidden {\nreturn Gaps{}, nil\n}\n	err := q.cover(ctx, sel.Keys())\n"},
	}},
	{"tenants: a gap leaves out the hidden times", "TestAPartialAnswerAdmitsTheTimesThatAnOldPolicyHides", []edit{
		{"node/query/policies.go", "gap.MinTime = q.askedFrom", ""},
	}},
	{"tenants: a partial answer ignores a late policy", "TestAPartialAnswerGoesByAPolicyThatItHearsOfLate", []edit{
		{"node/query/shard.go", "s.req.Partial && !s.hasPresentPolicies(ctx)", "false"},
	}},
	{"tenants: a partial answer ignores control's policies", "TestAPartialAnswerGoesByThePoliciesThatControlHasNow", []edit{
		{"node/query/unvouched.go", "q.cfg.View.OverhearTenants(policies)", "_ = policies"},
	}},
	{"tenants: a node that is cut off from control keeps its policies", "TestANodeThatIsCutOffFromControlHearsOfTenantsFromItsPeers", []edit{
		{"node/member/hearsay.go", "s.View.askForTenants(asking, addr)", ""},
	}},
	{"tenants: a peer's word erases rows", "TestANodeThatIsCutOffFromControlHearsOfTenantsFromItsPeers", []edit{
		{"node/member/tenants.go", "v.OverhearTenants(*news)", "v.hearTenants(*news)"},
	}},
	{"tenants: a seat is taken without the policies", "TestNobodyTakesASeatWithoutTheTenantsPolicies", []edit{
		{"control/calls.go", "c.Kind != wire.FinishMove || p.TenantsVersion >= d.TenantsVersion", "true"},
	}},
	{"tenants: a rebuild forgets the policies", "TestADeletionSurvivesTheLossOfControlsData", []edit{
		{"control/upkeep.go", "d.newestPolicies(ts, v)", "d.tenants"},
	}},
	{"tenants: a rebuild keeps an old count of the grace", "TestADeletionSurvivesTheLossOfControlsData", []edit{
		{"control/tenant_floors.go", "		r.WaitAgain(d.Waited)\n", ""},
	}},
	{"tenants: stored policies are no evidence against an old control", "TestADeletionSurvivesAnOldCopyOfControlAndARestartOfEveryNode", []edit{
		{"node/member/tenants.go", "\ts.remembered.Seen = max(s.remembered.Seen, policies.Version)\n", ""},
		{"control/register.go", "s.lacksPolicies(id) || ", ""},
	}},
	{"tenants: a purge does not wait for its floor to be stored", "TestANodeThatAloneHearsOfADeletionErasesNothing", []edit{
		{"control/tenant_floors.go", "return answers[r.Version]", "return true"},
	}},
	{"tenants: a rebuild does not overrule a silent node", "TestANodeThatAloneHearsOfADeletionErasesNothing", []edit{
		{"control/tenant_floors.go", "\td.tenants = newest.Mark()\n", "\tif len(policies) == 0 {\nreturn\n}\n\td.tenants = newest.Mark()\n"},
	}},
	{"tenants: a change is confirmed before its shard has it", "TestADeletionIsNotConfirmedWhileTwoMembersOfItsShardLackIt", []edit{
		{"control/tenant_changes.go", "return t.shardsWithTwo(shards, stored) < len(shards)", "return len(shards) < 0"},
	}},
	{"tenants: a delayed change is applied", "TestADelayedDeletionDoesNotOverturnItsUndo", []edit{
		{"control/tenant_changes.go", "if !c.DryRun && max(", "if false && max("},
	}},
	{"tenants: a full disk never reports a policy", "TestFullDisksDoNotHoldUpHidingATenant", []edit{
		{"node/member/tenants.go", "if disk.Full(err) {", "if disk.Full(err) && false {"},
	}},
	{"tenants: days that were hidden later are purged with the first", "TestATenantsRetentionHidesFirstAndPurgesOnlyItsOldDays", []edit{
		{"control/tenant_floors.go", "r.RaiseFloor(r.HiddenSince(ripe))", "if floor != 0 {\nr.RaiseFloor(r.Horizon)\n}"},
	}},
	{"tenants: a longer retention leaves its days waiting", "TestATenantsRetentionHidesFirstAndPurgesOnlyItsOldDays", []edit{
		{"core/tenant/policy.go", "return w.Line >= line }); i >= 0 {", "return false }); i >= 0 {"},
	}},
	{"tenants: an erase takes one row too many", "TestAReopenedNameKeepsItsNewRowsAndNoneOfTheOld", []edit{
		{"storage/compact/erase.go", "\tvar hash uint64\n", "\tvar hash uint64\npurges = tenant.Purges{{Tenant: series.Tenant, Before: purges.Floor() + 1}}\n"},
	}},
	{"rule 17: the higher version wins a rebuild", "TestACommandOutlivesItsControlAndARivalsChangeOfTheSamePolicy", []edit{
		{"control/tenant_rivals.go", "tenant.Join(tables...)", "slices.MaxFunc(tables, func(a, b tenant.Policies) int { return int(a.Version) - int(b.Version) })"},
	}},
	{"rule 17: no table is settled", "TestACommandOutlivesItsControlAndARivalsChangeOfTheSamePolicy", []edit{
		{"control/tenant_rivals.go", "return false, unsettled &&", "return false, false && unsettled &&"},
	}},
	{"rule 17: an early undo is overruled", "TestTwoCommandsThatBothSucceededAreLeftToTheOperator", []edit{
		{"control/tenant_changes.go", "d.makeFirm() //", "_ = d //"},
	}},
	{"rule 17: a rebuild confirms the policies without enough witnesses", "TestAnUnconfirmedDeletionRefusesQueriesAndPurgesNothing", []edit{
		{"control/tenant_rivals.go", "return 2*recalled >= len(v.table)", "return recalled >= 0"},
	}},
	{"rule 17: a power cut leaves the policies unconfirmed", "TestARebuildAfterAPowerCutConfirmsThePoliciesByItself", []edit{
		{"control/tenant_rivals.go", "!slices.ContainsFunc(r.Involved(), forgets)", "forgets == nil"},
	}},
	{"rule 17: an unconfirmed policy hides rows silently", "TestAnUnconfirmedRetentionRefusesOnlyTheDaysThatItHides", []edit{
		{"node/query/policies.go", "if from < sure && from <= q.askedTo {", "if sure < from && from <= q.askedTo {"},
	}},
	{"rule 17: a poll compares only versions", "TestANodeWithARivalsPoliciesAnswersByTheCommandThatSucceeded", []edit{
		{"node/query/poll.go", "r.cfg.View.TenantNews(tenant.Policies{Version: req.Tenants, Ancestry: req.Ancestry})", "r.cfg.View.Tenants().After(req.Tenants)"},
	}},
	{"rule 17: another tenure's peer hides rows", "TestWhatOnlyAnotherTenuresPeerHidesIsRefused", []edit{
		{"node/member/tenants.go", "return told.Of(name).WithUnconfirmed(policy)", "return policy"},
	}},
	{"tenants: a receipt brings no policies", "TestANodeThatMissedAReopeningTakesNoRowThatIsHidden", []edit{
		{"node/ingest/link.go", "l.view.OverhearTenants(answer.Tenants)", ""},
	}},
	{"tenants: a peer's receipt brings no policies", "TestAWriteBringsThePolicyThatItsCoordinatorHasMissedToo", []edit{
		{"node/ingest/link.go", "l.view.OverhearTenants(answer.Tenants)", "if l.outdated == nil {\nl.view.OverhearTenants(answer.Tenants)\n}"},
	}},
	{"tenants: a relay brings no policies", "TestAWriteBringsThePolicyThroughARelay", []edit{
		{"node/ingest/relay.go", "r.view.OverhearTenants(answer.Tenants)", "_ = answer"},
	}},
	{"tenants: an undo does not outwait the old word", "TestANodeThatMissedAnUndoRefusesNoRowForGood", []edit{
		{"node/admin/tenants.go", "a.cfg.Runtime, member.DeletionLease)", "a.cfg.Runtime, member.DeletionLease/100)"},
	}},
	{"tenants: a name is reopened past a silent node", "TestANameIsReopenedOnlyOnceEveryNodeHasErasedItsRows", []edit{
		{"node/usage/remnants.go", "return silent, c.remnants(", "return silent[:0], c.remnants("},
	}},
	{"tenants: a name is reopened over its rows", "TestANameIsNotReopenedOverRowsThatAreLaterThanItsPurge", []edit{
		{"node/admin/tenants.go", "if len(left) > 0 {", "if len(left) < 0 {"},
	}},
}
