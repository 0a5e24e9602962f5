package main

// machineBugs each remove one of the rules for machines and roles.
var machineBugs = []bug{
	{"machines: a member's neighbour stands in", "TestNoNodeStandsInBesideAnotherMember", []edit{
		{"control/placement/planner.go", "if apart && crowd", "if false && apart && crowd"},
	}},
	{"machines: one has a disk's wait", "TestAMachineThatIsDestroyedHealsByItself", []edit{
		{"control/placement/absence.go", "if a.withMachine {", "if false {"},
	}},
	{"roles: none is waived", "TestAZoneWithNoKeeperKeepsItsHistoryOnAMember", []edit{
		{"control/upkeep.go", "placement.Cast(fleet.Nodes)", ""},
	}},
}
