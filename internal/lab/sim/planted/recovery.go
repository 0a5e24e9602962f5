package main

// recoveryBugs each remove one safeguard of control's rebuild, or of an operator's dealings with a doubt.
var recoveryBugs = []bug{
	{"rule 9: a rebuilt control trusts a disk that it cannot check", "TestRule9TwoOldDisksUnderARebuiltControlAreADoubt", []edit{
		{"control/doubts.go", "case n.uncounted():", "case false:"},
	}},
	{"rule 9: a disk's own count is evidence", "TestRule9TwoOldDisksUnderARebuiltControlAreADoubt", []edit{
		{"node/member/memory.go", "t.Commits = 0 ", ""},
	}},
	{"rule 9: a start under an old control is evidence", "TestRule9StartsUnderAnOldControlAreNoEvidence", []edit{
		{"control/rebuild.go", "slices.Contains(unchecked, m.Node)", "len(unchecked) < 0"},
	}},
	{"rule 9: counts wait for a heartbeat", "TestRule9ARestartOfControlHidesLittleOfARollback", []edit{
		{"node/member/session.go", "s.count, ", ""},
	}},
	{"one disk that is ahead rebuilds control", "TestOneDiskThatIsAheadPutsOnlyItsOwnShardsInDoubt", []edit{
		{"control/rebuild_ahead.go", "ahead[0].Current()", "true"},
	}},
	{"one disk that is ahead is no doubt", "TestOneDiskThatIsAheadPutsOnlyItsOwnShardsInDoubt", []edit{
		{"control/rebuild_ahead.go", "d.doubtRecord(r, cause, t.Node)", "_ = cause"},
	}},
	{"a forget is lost if one disk was ahead", "TestAForgetCountsAlthoughControlKeepsItsRecords", []edit{
		{"control/upkeep.go", "d.strikeOffForgotten()", ""},
	}},
	{"a doubt's id leaves out its incident", "TestTwoIncidentsHaveDifferentIDs", []edit{
		{"node/admin/holes.go", "d.Incident, ", ""},
	}},
	{"narrowing: no member need have kept its knowledge", "TestADoubtIsNotNarrowedIfNoMemberKeptItsKnowledge", []edit{
		{"control/doubts.go", "(!m.Forgetful || m.Unchecked)", "true"},
	}},
	{"narrowing: a stand-in's knowledge will do", "TestADoubtIsNotNarrowedIfNoMemberKeptItsKnowledge", []edit{
		{"control/doubts.go", "!m.Partial && ", ""},
	}},
	{"narrowing: a silent holder has nothing", "TestADoubtIsNarrowedOnlyOnceTheMembersKnowWhatEveryHolderHas", []edit{
		{"node/repair/informed.go", "len(f.silent) > 0", "false"},
		{"node/repair/informed.go", "if err != nil {", "if err != nil {\nreturn \"\""},
	}},
	{"narrowing: the members need not know what holders have", "TestADoubtIsNarrowedOnlyOnceTheMembersKnowWhatEveryHolderHas", []edit{
		{"node/repair/informed.go", "if unknown {", "if unknown && false {"},
	}},
	{"salvage: a disk with fewer commits settles a doubt", "TestAnOlderCopyGivesItsRowsAndLeavesTheDoubt", []edit{
		{"core/quorum/doubt.go", " && d.Commits >= lost.Commits", ""},
	}},
	{"salvage: a disk from an earlier start settles a doubt", "TestAnOlderCopyGivesItsRowsAndLeavesTheDoubt", []edit{
		{"core/quorum/doubt.go", " && d.Start == lost.Start", ""},
	}},
	{"salvage: a damaged disk settles a doubt", "TestADamagedDiskGivesItsRowsAndLeavesTheDoubt", []edit{
		{"node/salvage/settle.go", "k.Damaged || ", ""},
	}},
	{"salvage: any one disk settles a doubt", "TestThreeLostDisksNeedTwoSalvaged", []edit{
		{"core/quorum/doubt.go", "return d, !severalSeats(d.Lost)", "return d, true"},
	}},
	{"salvage: the members inherit nothing", "TestSalvageGivesTheKnowledgeToo", []edit{
		{"node/salvage/settle.go", "r.store.Inherit(ctx, req.Cells)", "ctx.Err()"},
	}},
	{"salvage: a disk ends a halt", "TestSalvageDoesNotEndAHalt", []edit{
		{"core/quorum/doubt.go", "d.Until != Endless && slices", "slices"},
		{"core/quorum/doubt.go", "d.Until != Endless && len", "len"},
	}},
}
