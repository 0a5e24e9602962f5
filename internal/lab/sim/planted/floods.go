package main

// floodBugs each remove one thing that keeps a lasting fault from multiplying calls, or from leaving rows short of a copy.
var floodBugs = []bug{
	{"floods: every write to a refusing shard has all its rounds", "TestWritesThatNobodyCanSaveAreNotTriedOverAndOver", []edit{
		{"node/ingest/refusals.go", "round < last && now < r.until[shard]", "false"},
	}},
	{"floods: a member begins all that its routers send", "TestMembersThatEveryRouterFloodsBeginLittleAndRecoverAtOnce", []edit{
		{"node/ingest/intake.go", "in.held < in.room || in.calls < fewCalls", "true"},
	}},
	{"floods: a bundle counts as saved before two members have it", "TestABundleThatOnlyOneMemberHasIsNotReportedAsSaved", []edit{
		{"node/ingest/bundle.go", "return b.err", "return nil"},
	}},
	{"floods: routers keep sending to a member that has no room", "TestMembersThatEveryRouterFloodsBeginLittleAndRecoverAtOnce", []edit{
		{"node/ingest/link.go", "l.busy.On(l.rt, p.tenant)", "false"},
	}},
	{"floods: a swamped member serves every query", "TestSwampedMembersShedOnlyAFloodOfQueriesAndAreSparedIt", []edit{
		{"node/query/ration.go", "r.paidAt[tenant] >= now+rationBurst", "false"},
	}},
	{"floods: queries keep calling a member that sheds them", "TestSwampedMembersShedOnlyAFloodOfQueriesAndAreSparedIt", []edit{
		{"node/query/ration.go", "r.spared.Begin(r.rt, to, sparedFor)", ""},
	}},
	{"floods: a write is retried quickly at full heads", "TestAWriteOutwaitsFullHeads", []edit{
		{"node/ingest/route.go", "awaitsFlush(err)", "false"},
	}},
	{"floods: each refused write has its survey", "TestRefusedWritesSetOffNoFloodOfSurveys", []edit{
		{"node/repair/partner.go", "if newRecords {", "if true {"},
	}},
	{"floods: each write that waits has its ping", "TestWritesThatWaitShareTheirPings", []edit{
		{"peer/rpc/gone.go", "addr != \"\" && now >= h.nextPing[to]", "addr != \"\""},
	}},
	{"floods: writes leave their router's zone", "TestWritesAreCoordinatedAndRelayedInTheirRoutersZone", []edit{
		{"node/ingest/hedge.go", "slices.IndexFunc(nodes, r.endpoint.Near)", "0"},
	}},
	{"floods: a zone that is cut off says that it serves", "TestAZoneKeepsClientsAwayFromItsCutUntilItHasCaughtUp", []edit{
		{"node/vitals/alone.go", "m.cfg.Endpoint.Islanded()", "false"},
	}},
	{"floods: clients come back to a zone before its rows", "TestAZoneKeepsClientsAwayFromItsCutUntilItHasCaughtUp", []edit{
		{"node/vitals/rejoin.go", " || !caughtUp()", ""},
		{"node/vitals/rejoin.go", " && !caughtUp()", " && false"},
	}},
	{"floods: no node serves after an outage of the network", "TestNodesThatWereAllCutOffServeAsSoonAsTheyAreBack", []edit{
		{"node/vitals/vitals.go", " && !m.othersAreCold()", ""},
	}},
	{"followers: none is sent any write", "TestAZoneHasItsCopiesLongBeforeItsSeats", []edit{
		{"node/ingest/replica.go", "; to.follows(p.record) {", "; false {"},
	}},
	{"followers: a follower's commit saves a write", "TestAFollowersCopyDoesNotSaveAWrite", []edit{
		{"node/ingest/replica.go", "done: func(error) {}}", "done: p.done}"},
	}},
	{"followers: status takes a follower's word for what it has missed since", "TestAFollowerThatMissesAWriteIsNoThirdCopy", []edit{
		{"node/repair/glance.go", "bool { return !d.Extent.IsEmpty() }) {", "bool { return false }) {"},
	}},
	{"floods: a zone that is just back is chosen", "TestAZoneThatIsJustBackIsTheLastChoice", []edit{
		{"peer/rpc/zones.go", "z != nil && now < z.recovered", "z != nil && false"},
	}},
	{"floods: late rows on two members wait for the throttle", "TestLateRowsOnTwoMembersAreFetchedInSpiteOfTheThrottle", []edit{
		{"node/keep/wants.go", "= fetch.TwoCopies, urgent", "= fetch.Bulk, urgent"},
	}},
	{"floods: a missed late write is left to the keepers", "TestAMissedLateWriteGetsItsThirdCopyAtOnce", []edit{
		{"node/repair/late.go", "writes > maxMissedLate", "true"},
	}},
}
