package main

// healthBugs each remove one guard against a node that runs and cannot work, or against a wrong eviction.
var healthBugs = []bug{
	{"health: an evicted node keeps its seats", "TestANodeThatCannotWorkLosesItsSeatsUntilItIsWell", []edit{
		{"control/placement/standins.go", "(!gone && !away.Evicted)", "!gone"},
	}},
	{"health: any number of slow nodes send their clients away", "TestSlowNodesKeepTheirClientsIfTheyAreMany", []edit{
		{"node/vitals/overtaxed.go", " && fewWeakAmong*slow <= m.nodes", ""},
	}},
	{"health: nodes that all lag all send their clients away", "TestAnOverloadThatSpreadsLeavesNodesForTheClients", []edit{
		{"node/vitals/overtaxed.go", " && fewWeakAmong*weak < nodes", ""},
	}},
	{"health: an idle disk is never tried", "TestAnIdleNodeFindsThatItsDiskHasFailed", []edit{
		{"node/vitals/disk.go", "doubted || now-d.steppedAt >= idleTrialEvery", "doubted"},
	}},
	{"health: an idle disk waits for its second trial", "TestASlowNodeStandsInWhenNoOtherCan", []edit{
		{"node/vitals/disk.go", "case unconfirmed || doubted", "case (unconfirmed && false) || doubted"},
	}},
	{"health: there is no back-off", "TestANodeThatFailsAgainWaitsLonger", []edit{
		{"control/health/judge.go", "evictAfter<<c.Strikes", "evictAfter"},
	}},
	{"health: a takeover forgets evictions", "TestANewControllerKeepsAnEvictedNodeOut", []edit{
		{"control/health/judge.go", "&nodeCase{Verdict: n.Report.Told}", "&nodeCase{}"},
	}},
	{"health: any number are evicted", "TestOnlyOneOfSixIsEvictedAndAFailedOneComesFirst", []edit{
		{"control/health/judge.go", "case !allowed.take(c):", "case !allowed.take(c) && false:"},
	}},
	{"health: a fault of all is held against one", "TestAFaultThatAllNodesShareEvictsNone", []edit{
		{"control/health/judge.go", " && !c.sharesFault(current)", ""},
	}},
	{"health: any watcher is believed", "TestWatchersWithBadLinksEvictNobody", []edit{
		{"control/health/evidence.go", "if credible(s, n.Report.Sightings) &&", "if"},
	}},
	{"health: writes go to a slow member", "TestRequestsGoRoundASlowMember", []edit{
		{"peer/rpc/score.go", "case slices.Contains(h.slow, n):", "case slices.Contains(h.slow, n) && false:"},
		{"peer/rpc/score.go", "case h.isOutrun(n, now):", "case false:"},
	}},
	{"health: a lost race is forgotten", "TestOneLostRaceTurnsWritesAwayFromAMember", []edit{
		{"node/ingest/hedge.go", "first != o.node {", "first != o.node && false {"},
	}},
	{"congestion: every late node is probed at each tick", "TestACongestedFleetProbesAndReadsRoutesSeldom", []edit{
		{"node/vitals/peers.go", "every := m.cfg.Endpoint.Congestion()", "every := 1"},
	}},
	{"congestion: a zone's seats all move at once", "TestAZonesSeatsMoveNoFasterThanMovesFinish", []edit{
		{"control/placement/rush.go", "if ahead >=", "if false && ahead >="},
	}},
}
