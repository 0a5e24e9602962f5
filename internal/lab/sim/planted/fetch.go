package main

// fetchBugs each remove one thing that makes copying safe, or keeps it from stalling.
var fetchBugs = []bug{
	{"fetch: a source is not told of its damage", "TestASourceFindsTheDamageThatItHasSent", []edit{
		{"node/fetch/copy.go", "f.reportDamage(reading, b)", ""},
	}},
	{"fetch: the asker trusts the blocks", "TestASourceFindsTheDamageThatItHasSent", []edit{
		{"storage/part/writer.go", `check("being copied", blocks, raw); len(bad) > 0`, `check("being copied", blocks, raw); false`},
	}},
	{"fetch: another part's file passes for the offered one", "TestASourceFindsTheDamageThatItHasSent", []edit{
		{"storage/part/footer.go", "f.Day != day || f.ID != id || ", ""},
	}},
	{"fetch: each small slice has a call of its own", "TestManyCellsShareTheirCallsAndEdits", []edit{
		{"node/fetch/copy.go", "room -= j.bytes; room < 0", "room -= j.bytes; true"},
	}},
	{"fetch: a node does not say that it is healing", "TestANodeSaysThatItIsHealingUntilItHasCaughtUp", []edit{
		{"node/fetch/run.go", "return bytes >= healingBytes", "return false"},
	}},
	{"fetch: a healing node is still asked to coordinate", "TestRequestsGoRoundAHealingMember", []edit{
		{"peer/rpc/score.go", "cold := healing ||", "cold := healing && false ||"},
	}},
	{"fetch: a node that has just started does not say so", "TestANodeThatHasJustStartedIsChosenLast", []edit{
		{"node/cold.go", "SayHealing(coldFor)", "SayHealing(0)"},
	}},
	{"fetch: a slow source keeps its batch", "TestASlowSourceHoldsNothingUp", []edit{
		{"node/fetch/relieve.go", "if b.state != waiting {", "if true {"},
	}},
	{"fetch: a throttled copy sleeps through a new rate", "TestAThrottledCopyWakesAtANewRate", []edit{
		{"node/fetch/queue.go", "t.owed = max(t.owed-float64(t.rate)*(now-t.paid).Seconds(), 0)", `
			if t.owed = max(t.owed-float64(t.rate)*(now-t.paid).Seconds(), 0); t.owed > 0 {
				t.paid = now
				return
			}`},
	}},
	{"fetch: rows on their way are not reported", "TestH9RowsOnTheirWayAreNoHole", []edit{
		{"node/fetch/fetch.go", "e := c.want.Extent.Clip(keys); !e.IsEmpty()", "e := c.want.Extent.Clip(keys); false"},
	}},
	{"fetch: a copy from the log ends before the writes are held", "TestRule12AnUndecidedWriteIsInheritedWithItsRows", []edit{
		{"node/fetch/byid.go", "if len(req.Wants) == 0 {", "if true {"},
	}},
	{"fetch: a failed copy from the log counts as done", "TestRule12NothingIsInheritedFromAPeerThatDiesBeforeItsRowsCome", []edit{
		{"node/fetch/byid.go", "if err != nil {\n\t\t\t\treturn err", "if err != nil {\nreturn nil"},
	}},
}
