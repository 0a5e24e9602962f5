package main

// operationBugs each remove one thing that makes a routine operation safe.
var operationBugs = []bug{
	{"zones: a former member deletes its zone's last copy", "TestAFormerHolderKeepsTheOnlyCopyInItsZone", []edit{
		{"node/repair/release.go", " && !r.staysForZone(f)", ""},
	}},
	{"zones: a former keeper deletes its zone's last copy", "TestAFormerKeeperThatIsLetGoKeepsTheOnlyCopyInItsZone", []edit{
		{"node/keep/release.go", " && !r.View.StaysForZone(h.Keepers[:]...)", ""},
	}},
	{"zones: the last node of a drained zone keeps its rows", "TestAZoneCanBeDrainedAway", []edit{
		{"node/member/pastdays.go", " && !v.spared.Load()", ""},
	}},
	{"ready: a restart ends the wait for a refill", "TestANodeIsNotReadyUntilItsLostRowsAreBack", []edit{
		{"node/member/memory.go", "if len(m.Refilling) > 0 {", "if len(m.Refilling) < 0 {"},
	}},
	{"ready: a silent holder counts as having nothing", "TestHolesKeepNoNodeUnreadyButSilenceDoes", []edit{
		{"node/repair/owed.go", "short.Subtract(excused)", "short.Intersect(copies.Once).Subtract(excused)"},
	}},
	{"ready: only the node's own seats count", "TestANodeIsReadyOnceItsLostRowsAreRestoredElsewhere", []edit{
		{"node/census/arrears.go", "if c.CopiesOf(r).Three {", "if c.CopiesOf(r).Three || len(r.Former) > 0 {"},
	}},
	{"forget: one other member is enough", "TestForgettingTheNodeThatAnUnprovenMemberNeedsIsRefused", []edit{
		{"node/census/risks.go", "witnesses >= 2", "witnesses >= 1"},
	}},
	{"forget: knowing a write is holding it", "TestForgettingTheLastCopyIsRefused", []edit{
		{"node/census/risks.go", ".NoCopy > 0", ".NoCopy < 0"},
	}},
	{"forget: a doubt is no obstacle", "TestForgettingAHolderOfAShardInDoubtIsRefused", []edit{
		{"node/census/risks.go", "len(r.Doubts) > 0", "false"},
	}},
}
