package main

// repairBugs each remove one condition under which repair may inherit, disown or release writes.
var repairBugs = []bug{
	{"repair: a large flush is given no more time than a small one", "TestALargeFlushIsWaitedFor", []edit{
		{"node/fetch/batch.go", "2 << 20, 2 * time.Minute", "2 << 20, 0"},
	}},
	{"repair: an undecided write is inherited without its rows", "TestRule12AnUndecidedWriteIsInheritedWithItsRows", []edit{
		{"node/repair/catchup.go", "if len(wants) == 0 {", "if true {"},
	}},
	{"repair: an answer is inherited although its rows did not come", "TestRule12NothingIsInheritedFromAPeerThatDiesBeforeItsRowsCome", []edit{
		{"node/repair/partner.go", "r.fetchUndecided(p.life, catchUps); err != nil", "r.fetchUndecided(p.life, catchUps); false"},
	}},
	{"repair: one member's denial disowns a write", "TestOneDenialDisownsNothing", []edit{
		{"node/repair/inquiry.go", "deniers < 2", "deniers < 1"},
	}},
	{"repair: a silent holder has nothing", "TestSilenceIsNeverAbsence", []edit{
		{"node/repair/check.go", "if len(f.silent) == 0 {", "if true {"},
		{"node/repair/inquiry.go", "if err != nil {\n\t\treturn nil, nil", "if err != nil {\nreturn writes, &keep.Search{}"},
	}},
	{"repair: a write in flight is disowned", "TestAWriteInFlightIsNotDisowned", []edit{
		{"node/repair/tidy.go", ".WithoutIDs(f.sending)", ""},
	}},
	{"repair: two answers allow a release", "TestAReleaseNeedsThreeAnswers", []edit{
		{"node/repair/release.go", "len(f.voters()) == quorum.Replicas", "len(f.voters()) >= 2"},
	}},
	{"repair: a release overtakes the node's last writes", "TestAReleaseWaitsForTheLastWrites", []edit{
		{"node/repair/release.go", "r.store.Sync(ctx)", "ctx.Err()"},
	}},
	{"repair: a release outlives its epoch", "TestAReleaseEndsWithItsEpoch", []edit{
		{"node/repair/release.go", "r.view.Table().At(rec.Keys.First) != rec", "false"},
		noReadBack,
	}},
	{"repair: a joiner inherits during its release", "TestAJoinerWaitsOutItsRelease", []edit{
		{"node/repair/release.go", "r.releasing = true", ""},
	}},
	{"repair: a survey does not check its epoch again", "TestAnAnswerThatOutlivesItsEpochDoesNotCount", []edit{
		{"node/repair/survey.go", "table = r.view.Table()", ""},
	}},
	{"repair: an ack does not wait for the record to be stored", "TestARecordIsStoredBeforeAnAck", []edit{
		{"node/member/revisions.go", "if v.stored.Load() >= revision {", "if true {"},
	}},
}
