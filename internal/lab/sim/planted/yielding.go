package main

// yieldBugs each make requests wait for background work, or starve it.
var yieldBugs = []bug{
	{"yield: work waits for an idle processor without end", "TestAHealEndsOnProcessorsThatRequestsKeepBusy", []edit{
		{"sys/pace/yield.go", "GiveWay(patience[class])", "GiveWay(time.Hour + patience[class])"},
	}},
	{"yield: a flush gives way only between its steps", "TestOnlyBackgroundWorkGivesWay", []edit{
		{"storage/part/parallel.go", "sub.yield = w.yield", "sub.yield = nil"},
	}},
}
