package main

// pieceBugs break the flush of a large head in pieces.
var pieceBugs = []bug{
	{"pieces: one source flushes them all", "TestBothSourcesShareTheFlushOfALargeHead", []edit{
		{"node/fetch/relieve.go", "d.flushes[s.node] < d.flushes[taken.from.node]", "false"},
	}},
	{"pieces: the rest of a head is never written", "TestBothSourcesShareTheFlushOfALargeHead", []edit{
		{"storage/store/pieces.go", "return s.notInParts(h).Keys()", "return nil"},
	}},
	{"pieces: a flush that stopped early takes its head away", "TestARepairInterruptsItsSourcesRoutineFlushes", []edit{
		{"storage/store/pieces.go", "err != nil || !s.isInterrupted(h)", "true"},
	}},
}
