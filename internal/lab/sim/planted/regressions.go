package main

// regressionBugs put back bugs that random seeds or stories once found.
var regressionBugs = []bug{
	{"a start deletes retired segments before it has synced the index", "TestAStartKeepsASegmentThatOnlyAnUnsyncedEditRetired", []edit{
		{"storage/store/lifecycle.go", "if err := s.secureFound()", "s.dropRetired()\nif err := s.secureFound()"},
		{"storage/store/open.go", "s.cfg.Dir.Sync, s.index.Secure}", "s.cfg.Dir.Sync}"},
	}},
	{"a count from a lost rebuild passes for the next one's", "TestAStartThatALostRebuildSeatedRegistersAgain", []edit{
		{"control/register.go", "id.Generation != s.Generation", "false"},
	}},
	{"a new address waits for the next beat", "TestEveryNodeSoonHearsOfANewAddress", []edit{
		{"control/calls.go", "hb.Seen < t.readdressed", "false"},
	}},
	{"a lookup waits for the one before", "TestALostLookupDoesNotHoldUpTheNext", []edit{
		{"node/member/heartbeat.go", "reads.Go(func() {", "reads.Wait()\nreads.Go(func() {"},
	}},
	{"rule 16: a member vouches for another era's record of the same epoch", "TestRule16RecordsOfTwoControlsAtOneEpochMakeNoQuorum", []edit{
		{"node/member/gate.go", "current.Era != rec.Era || ", ""},
	}},
	{"memory: a class ignores the pool", "TestAFullPoolLeavesRelaysAQuarterOfTheirRoom", []edit{
		{"sys/memory/class.go", "return c.clamp(c.Held() + free)", "return max(c.clamp(free), c.ceiling)"},
	}},
}
