package main

const drawnFleets = "control/shelving.TestDrawnFleetsKeepTheirCopiesApart"

// machineBugs each remove one of the rules for machines and roles.
var machineBugs = []bug{
	{"machines: a member's neighbour stands in", "TestNoNodeStandsInBesideAnotherMember", []edit{
		{"control/placement/spread.go", "if !z.shelves || working > 1 {", "if z.shelves && working > 1 {"},
	}},
	{"machines: a neighbour's answer shows that the network works", "TestTheNodesOfAMachineThatIsCutOffDoNotServe", []edit{
		{"node/vitals/ring.go", "len(passed) < quorum.Replicas-1", "len(passed) >= 0"},
	}},
	{"machines: each node watches only the next four", "node/vitals.TestEveryNodeIsWatchedFromOtherMachines", []edit{
		{"node/vitals/ring.go", "nearerWatchers < watchedNodes", "nearerWatchers < 0"},
	}},
	{"spread: a wiped node's seats go anywhere in its zone", drawnFleets, []edit{
		{"control/placement/wiped.go", "p.isAsApart(s, seat, n)", "n.Zone == wiped.Zone"},
	}},
	{"spread: a rebuild trades shelves anywhere in a zone", drawnFleets, []edit{
		{"control/shelving/trade.go", "p.isAsApart(out.keepers, out.place, other) && p.isAsApart(in.keepers, in.place, busiest)", "other.Zone == busiest.Zone"},
	}},
	{"spread: a stand-in stays in the wrong zone", drawnFleets, []edit{
		{"control/placement/planner.go", "p.spreadStandIns()", ""},
	}},
	{"spread: a stand-in leaves an earlier one's rows in the wrong zone", "TestAZoneThatReturnsWithAnEvictedNodeHasItsCopiesAgain", []edit{
		{"node/repair/wants.go", "} else if w.Extent.IsEmpty() {", "} else if false {"},
	}},
	{"evictions: a node that has been replaced uses up the allowance", "TestDisksThatFailInTurnAreAllRebuilt", []edit{
		{"control/health/judge.go", "if c.isDealtWith() {", "if false {"},
	}},
	{"brake: a node that has been replaced helps to set it", "TestNodesThatDieInTurnAreAllRebuilt", []edit{
		{"control/placement/brake.go", "return n.WrittenOff }", "return false }"},
	}},
	{"returns: a failover forgets a probation", "TestNeitherLongVisitsNorFailoversCancelEachRebuild", []edit{
		{"control/waits.go", "w.Probation, w.Stayed = p.returnee.probation, p.returnee.stayed", ""},
	}},
	{"roles: a node that is given up keeps its job", "TestAZonesOnlyNodeOfARoleIsRebuilt", []edit{
		{"control/upkeep.go", "placement.Recast(fleet.Nodes)", ""},
	}},
	{"machines: one has a disk's wait", "TestAMachineThatIsDestroyedHealsByItself", []edit{
		{"control/placement/absence.go", "if a.withMachine {", "if false {"},
	}},
	{"roles: none is waived", "TestAZoneWithNoKeeperKeepsItsHistoryOnAMember", []edit{
		{"control/upkeep.go", "placement.Cast(fleet.Nodes)", ""},
		{"control/upkeep.go", "placement.Recast(fleet.Nodes)", ""},
	}},
}
