package main

// limitBugs each let a limit refuse an established series, or admit too much.
var limitBugs = []bug{
	{"limits: a new counter starts from nothing", "TestEstablishedSeriesKeepTheirPlacesWhicheverNodeLosesItsDisk", []edit{
		{"node/quota/counter.go", "return c.found(a, s) })", "return nil })"},
	}},
	{"limits: a member that is cut off from the counter judges by itself", "TestRelabelledSeriesNeitherMixNorLoseRowsThroughCutsAndRestarts", []edit{
		{"node/quota/route.go", "req.RelayTo = counter", "members = nil"},
	}},
	{"limits: one trustee confirms them", "TestAChangeThatFewNodesHaveIsNotConfirmed", []edit{
		{"node/quota/trustees.go", "(len(trustees)+1)/2,", "1,"},
	}},
	{"limits: trustees keep no copy", "TestTrusteesStandInForTheShardOfTheLimits", []edit{
		{"node/quota/trustees.go", "if err == nil && reply.Differs {", "if err == nil && reply.Differs && false {"},
	}},
	{"limits: a node goes by a look from before its pause", "TestANodeThatMissedAChangeLooksBeforeItsNextWrite", []edit{
		{"node/quota/watch.go", "if age < renewAfter {", "if age >= 0 {"},
	}},
	{"limits: a counter trusts its first reading for good", "TestSeriesThatWereAdmittedWithoutACountKeepTheirPlaces", []edit{
		{"node/quota/counter.go", "a.current = a.current && a.readAt > until", ""},
		{"node/quota/counter.go", "lifetime := max(freshFor, freshRatio*a.took)", "lifetime := time.Hour"},
	}},
}
