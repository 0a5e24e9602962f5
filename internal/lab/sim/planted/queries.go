package main

// queryBugs each remove one thing that keeps answers whole when rows are on keepers.
var queryBugs = []bug{
	{"query: a failed loan counts as read", "TestAKeeperEvaluatesOnlyWithAllTheOpenRows", []edit{
		{"node/query/borrow.go", "if len(sources) == 0 {", "if len(sources) == 0 {\ngot.Read = want"},
	}},
	{"query: borrowed rows are not evaluated", "TestAKeeperEvaluatesOnlyWithAllTheOpenRows", []edit{
		{"node/query/scan/gather.go", "if sc.borrowed != nil {", "if false {"},
	}},
	{"query: a keeper is taken to hold what it should", "TestQueriesAreWholeWhileRowsChangeHands", []edit{
		{"node/query/fetch.go", "if o.err == nil {\n", "if o.err == nil {\no.page.Read = extent.UnionByDay(o.page.Read, list[slices.Index(sources, o.node)].presumed)\n"},
	}},
	{"query: members do not name the keepers", "TestARouterThatIsCutOffFromControlFindsTheKeepers", []edit{
		{"node/query/pastdays.go", "reply.Shelves = h.Shelves", ""},
	}},
	{"cache: a late row changes no step", "TestAPanelIsNeverStale", []edit{
		{"node/query/owed.go", "s.want.Subtract(old.Covered)", "nil"},
	}},
	{"cache: a vanished write changes no step", "TestAPanelForgetsAWriteThatHasVanished", []edit{
		{"node/query/owed.go", "sources.Subtract(s.want)", "sources[:0]"},
	}},
	{"cache: a whole answer is checked only at its last step", "TestAComputedPanelIsNeverStale", []edit{
		{"node/query/cached.go", "	runs := runsOf(plan, stale)", "if ru.expression != \"\" {\nclear(stale[:len(stale)-1])\n}\nruns := runsOf(plan, stale)"},
	}},
	{"cache: a new retention changes no step", "TestAPanelIsNeverStale", []edit{
		{"node/query/cached.go", "; was != is {", "; false {"},
	}},
	{"query: a recount leaves out the keepers", "TestARefusalWaitsForEveryKeeper", []edit{
		{"node/query/pastdays.go", "if !slices.Contains(nodes, n) {", "if false {"},
	}},
}
