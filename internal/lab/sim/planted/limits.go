package main

// limitBugs each let a limit on active series refuse an established one, or admit too many.
var limitBugs = []bug{
	{"limits: a new counter starts from nothing", "TestEstablishedSeriesKeepTheirPlacesWhicheverNodeLosesItsDisk", []edit{
		{"node/quota/counter.go", "return c.found(a, s) })", "return nil })"},
	}},
	{"limits: a counter trusts its first reading for good", "TestSeriesThatWereAdmittedWithoutACountKeepTheirPlaces", []edit{
		{"node/quota/counter.go", "a.current = a.current && a.readAt > until", ""},
		{"node/quota/counter.go", "lifetime := max(freshFor, freshRatio*a.took)", "lifetime := time.Hour"},
	}},
}
