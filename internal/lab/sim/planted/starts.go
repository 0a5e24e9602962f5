package main

// startBugs each lose what a seal knows, believe a seal too far, spread a hang, or keep a connection to the wrong process.
var startBugs = []bug{
	{"rule 7: a failed start voids what the seal knows", "TestRule7AStartThatFailsAtAnyStepKeepsWhatTheSealKnows", []edit{
		{"storage/store/lifecycle.go", "start.Formed && ", "false && "},
	}},
	{"rule 7: a seal is read only once", "TestRule7ASealThatCannotBeReadAtFirstIsNotOverwritten", []edit{
		{"storage/store/open.go", "; s.found.sealUnread {", "; false {"},
	}},
	{"rule 15: a sealed disk ends a rebuild", "TestRule15ASealedNodeThatHasRunElsewhereDoesNotEndARebuild", []edit{
		{"control/rebuild.go", "return t.Start == 0 })", "return !t.Current() })"},
	}},
	{"rule 15: running bystanders end a rebuild", "TestRule15RunningBystandersDoNotEndARebuild", []edit{
		{"control/rebuild.go", "return len(ts.unsettled(v)) == 0", "return len(ts.unsettled(v)) == 0 || len(ts.running()) >= len(v.nodes)-2 && len(ts.absent(v)) == 1"},
	}},
	{"rule 9: two unwitnessed members prove each other", "TestSeedsWithAbsentWitnesses", []edit{
		{"core/quorum/standing.go", " && !s.unwitnessed:", ":"},
	}},
	{"rule 15: a postponed member gives proof", "TestRule15AMarkedMemberStartsAndSuppliesRowsWhileAPartnerIsAway", []edit{
		{"node/repair/survey.go", "if shard.NoProof && ", "if false && "},
	}},
	{"rule 15: any start has an alibi", "TestRule15ADoubtOfNodesThatAnOldControlAdmittedStays", []edit{
		{"core/quorum/doubt.go", "slices.Contains(lost.Alibi.Tenures, admitted(lost.Alibi.Node))", "admitted(lost.Alibi.Node) != 0"},
	}},
	{"rule 17: a disk holds the rows that it has erased", "TestADiskFromAfterAPurgeNeitherRepeatsItNorHidesWhatItLacks", []edit{
		{"node/member/tenants.go", "if len(spared) == 0 {", "if len(spared) >= 0 {"},
	}},
	{"rule 17: an erased part stays aside with the last copy", "TestAPurgeThatIsTakenBackCostsNoOtherRows", []edit{
		{"node/keep/search.go", "k.Store.ResortTo(req.Nowhere)", ""},
	}},
	{"rule 17: an erased part comes back whole", "TestAnUndonePurgeIsMadeGoodInAPartWithALastCopy", []edit{
		{"storage/store/spared.go", "writesOf(p).Intersect(p.whole())", "p.whole().ClipTo(writesOf(p).Keys())"},
	}},
	{"hangs: one hung file fails the reads of all", "TestAPartThatHangsWhileItIsFetchedHarmsNoOther", []edit{
		{"sys/disk/waiter.go", "if w.hung[name] > 0 {\n\t\terr = errHung", "if w.allHung > 0 {\n\t\terr = errHung"},
	}},
	{"names: a connection to the wrong process is kept", "TestNodesAtEachOthersAddressesAreUnreadyAndHealOnceTheNamesAreRight", []edit{
		{"peer/rpc/strangers.go", "e.transport.Redial(hostPort, RedialGap)", "_ = hostPort"},
	}},
}
