package main

// replayBugs lose writes at a start, or make reads wait for it.
var replayBugs = []bug{
	{"replay: a write that overtakes its labels is taken for damage", "TestReplaySideBySideLosesNoWrite", []edit{
		{"storage/store/replay.go", "r.done = !errors.Is(r.err, rows.ErrUnknownSeries)", "r.done = true"},
	}},
	{"replay: a read waits for it, though another member has the rows", "TestAReadGoesRoundANodeThatIsReplaying", []edit{
		{"node/query/detours.go", "!sources[0].replaying || ctx.Err() != nil {", "true {"},
	}},
	{"cold: ok-to-stop counts a member that is replaying", "TestARolloutWaitsForANodeThatIsReplaying", []edit{
		{"node/census/risks.go", "return c.coldPartners(r, stopped[0])", "return nil"},
	}},
	{"cold: ok-to-stop counts a member that lacks its index", "TestARolloutWaitsForANodeThatLacksItsLabelFiles", []edit{
		{"node/cold.go", "return census.WarmingUp", "return census.Warm"},
	}},
	{"cold: a node is ready while it replays", "TestARolloutWaitsForANodeThatIsReplaying", []edit{
		{"node/ready.go", "case !n.warmed.Load():", "case false:"},
	}},
	{"cold: no node of a site that starts is ready", "TestNodesThatStartTogetherAreReadyWhileTheyReplay", []edit{
		{"node/cold.go", "return lead > 0", "return true"},
	}},
	{"cold: a node takes queries before it has its label files", "TestARefilledNodeStaysColdUntilItHasItsLabelFiles", []edit{
		{"storage/labelindex/behind.go", "b.hurry.Notify()\n\t\treturn true", "b.hurry.Notify()"},
	}},
}
