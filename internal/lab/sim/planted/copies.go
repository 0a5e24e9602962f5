package main

// noReadBack takes the owners' indexes at their word. A reading is also a second confirmation, so some bugs in the first need it too.
var noReadBack = edit{"node/keep/readback.go", "len(c.Writes) > 0 {", "false {"}

// copyBugs each take an entry in an index for a copy.
var copyBugs = []bug{
	{"copies: a returned keeper's index allows a deletion", "TestAKeeperThatReturnsWithRotCostsNoGoodCopy", []edit{noReadBack}},
	{"copies: a census allows an unread file to go", "TestAnUnreadFileStaysUntilItsDayIsReadBack", []edit{noReadBack}},
	{"copies: a returned member's index allows a release", "TestAStandInHandsNoDayBackToRottenParts", []edit{noReadBack}},
	{"copies: a reading outlives its version of the shelf", "TestAKeeperThatThawsWithoutItsFilesCostsNoGoodCopy", []edit{
		{"node/keep/readback.go", "old.subject == of &&", "old.keys == of.keys &&"},
	}},
	{"copies: the log is not read back", "TestAStandInHandsNoDayBackToARottenLog", []edit{
		{"storage/store/readback.go", "s.scrubLog(s.cfg.Budget.For(ctx, pace.Scrub), &report)", "ctx.Err()"},
	}},
	{"copies: an unread part covers another", "storage/store.TestAPartIsNotDroppedForAnOlderOneThatHasRotted", []edit{
		{"storage/store/covered.go", "o.file.freshTill <= s.rt.Uptime()", "false"},
	}},
	{"copies: an unread part replaces a quarantined one", "storage/store.TestAQuarantinedFileStaysIfWhatReplacedItHasRotted", []edit{
		{"storage/store/readback.go", "	logged, err := s.ReadBackLog(", "if p != nil {\nreturn true, nil\n}\nlogged, err := s.ReadBackLog("},
	}},
	{"copies: an unread merge covers its inputs", "storage/store.TestAStartKeepsTheInputsOfADamagedMerge", []edit{
		{"storage/store/reconcile.go", "st.spare = true", ""},
	}},
	{"copies: a release rests on an old answer", "TestAReleaseThatWaitedForAFlushAsksAgain", []edit{
		{"node/repair/release.go", "if !r.stands(ctx, d) {", "if false {"},
	}},
	{"copies: a bucket that is away counts", "TestNoCopyCountsWhileItsBucketIsAway", []edit{
		{"node/census/census.go", "(w.bucketAway ||", "(w.bucketAway && len(terms.Leaving) > 0 ||"},
	}},
	{"copies: a member answers for no late rows", "TestAnEmptyMemberFetchesTheLateRowsThatAbsentKeepersLack", []edit{
		{"node/repair/owed.go", "copies.Twice.Subtract(mayBeLate(t, p, short, shares))", "copies.Twice"},
	}},
}
