package main

// limitBugs each let a limit refuse an established series, or admit too much.
var limitBugs = []bug{
	{"limits: a new counter starts from nothing", "TestEstablishedSeriesKeepTheirPlacesWhicheverNodeLosesItsDisk", []edit{
		{"node/quota/counter.go", "return c.found(a, s) })", "return nil })"},
	}},
	{"limits: a member that is cut off from the counter judges by itself", "TestRelabelledSeriesNeitherMixNorLoseRowsThroughCutsAndRestarts", []edit{
		{"node/quota/route.go", "req.RelayTo = counter", "members = nil"},
	}},
	{"limits: a counter trusts its first reading for good", "TestSeriesThatWereAdmittedWithoutACountKeepTheirPlaces", []edit{
		{"node/quota/counter.go", "a.current = a.current && a.readAt > until", ""},
		{"node/quota/counter.go", "lifetime := max(freshFor, freshRatio*a.took)", "lifetime := time.Hour"},
	}},
}
