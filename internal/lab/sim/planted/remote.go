package main

// remoteBugs each remove one thing that makes it safe, or quick, to work while S3 is away.
var remoteBugs = []bug{
	{"remote: a recount hears only the holder that cannot read", "TestAQueryFindsTheOneMemberThatCanReadItsParts", []edit{
		{"node/query/page.go", "failure != nil || recounts > 0", "failure != nil"},
	}},
	{"remote: reads under way outlast the bucket", "TestNodesRestartAndTakeWritesWhileS3IsAway", []edit{
		{"storage/bucket/breaker.go", "_ = read.Close()", "_ = read"},
	}},
	{"remote: the bucket is not checked when it is back", "TestAPartLostDuringAnOutageIsNoticedAfterIt", []edit{
		{"storage/store/bucket_away.go", "s.relist(ctx) == nil", "true"},
	}},
	{"remote: a presumed label is believed", "TestAStartWithoutItsBucketChangesNothingInAnothers", []edit{
		{"storage/owner/guard.go", "case !own.sameHolder(current):", "case false:"},
	}},
	{"remote: a damaged index starts without its parts", "TestADamagedIndexWaitsForItsBucket", []edit{
		{"storage/store/bucket_away.go", "s.boot.Damaged || s.boot.Behind(start.Commits)", "s.boot.Behind(start.Commits)"},
	}},
	{"remote: a member without its bucket counts as whole", "TestOtherReplicasAnswerForOneWithoutItsBucket", []edit{
		{"node/census/risks.go", "case c.lacksBucket(m.Node):", "case false:"},
		{"node/census/census.go", "(w.bucketAway ||", "(false ||"},
	}},
	{"remote: a part counts while a failed read of it is checked", "TestCopiesDoNotCountWhileAFailedReadIsChecked", []edit{
		{"node/census/census.go", " || t.cfg.Store.Unconfirmed()", ""},
	}},
	{"remote: a node that cannot flush counts", "TestANodeWhoseUploadsAreRefusedDoesNotCount", []edit{
		{"node/census/census.go", " || t.cfg.Store.CannotWrite()", ""},
	}},
	{"remote: a node is ready before it has seen its bucket", "TestAnEmptiedBucketIsWaitedForInASiteThatRestartsWhileS3IsAway", []edit{
		{"node/ready.go", "case disk.Check == member.Unlisted:", "case disk.Check == member.Unlisted:\nreturn nil\ncase false:"},
	}},
	{"remote: a keeper without its bucket counts as a copy", "TestAKeeperMayNotStopWhileAnotherLacksItsBucket", []edit{
		{"node/census/census.go", "(w.bucketAway ||", "(false ||"},
	}},
}
