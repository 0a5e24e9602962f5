package main

// diskBugs each remove one guard against a disk that rots, cannot be read or is full.
var diskBugs = []bug{
	{"misread: a start cuts off a tail that may have its missing commits", "TestALastCopyOutlivesAMisreadTail", []edit{
		{"storage/store/lifecycle.go", "\ts.keepFound(start)\n", ""},
	}},
	{"misread: a reading with no fault ends the doubt of a tail", "TestALastCopyOutlivesAMisreadTail", []edit{
		{"storage/store/rescue.go", "case isFault(err):", "case err == nil && !seg.listed():\nseg.mark.Heed(kept.Safe)\ncase isFault(err):"},
	}},
	{"disks: a leaver deletes a copy that it cannot read", "TestALeaverKeepsTheLastCopyThatItCannotRead", []edit{
		{"node/repair/release.go", "f.record.Unaccepted(r.store.Custody(", "f.record.Unaccepted(r.store.Held("},
		{"storage/store/release.go", "s.dropping(d, c.Held.Clip(keys))", "s.dropping(d, e)"},
	}},
	{"disks: a keeper leaves with a copy that it cannot read", "TestALeaverKeepsTheLastCopyThatItCannotRead", []edit{
		{"node/keep/release.go", "owed := k.custody(pastDays, keys)", "owed := k.held(pastDays, keys)"},
	}},
	{"disks: a log that cannot be read is deleted", "TestALogThatAStartCannotReadIsStillACopy", []edit{
		{"storage/store/kept/kept.go", "return m.level != Free", "return false"},
	}},
	{"misread: a missing segment is forgotten", "TestLyingDiskSeeds", []edit{
		{"storage/store/segments.go", "marks.Add(seg.Number, seg.mark)", "if !seg.mark.Missing {\nmarks.Add(seg.Number, seg.mark)\n}"},
	}},
	{"misread: a hole does not keep a log", "TestLyingDiskSeeds", []edit{
		{"node/keptlog.go", "return kept.Hole", "return kept.Safe"},
	}},
	{"misread: salvage leaves out the kept log", "TestLyingDiskSeeds", []edit{
		{"node/salvage/source.go", "s.unread, err = st.ReadWholeLog(ctx)", ""},
	}},
	{"misread: salvage does not wait for the replay", "TestSalvageTakesABadPartsRowsFromALogThatIsSlowToReplay", []edit{
		{"storage/store/keep.go", "if err := s.awaitReadable(ctx, nil); err != nil {", "if !s.isReplayed.Load() {"},
	}},
	{"misread: a start after a crash trusts its tail", "TestATailThatIsMisreadAfterAPowerCutIsKept", []edit{
		{"storage/store/kept/kept.go", "case listed && (!sized || !s.Proven):", "case false:"},
	}},
	{"misread: an accepted loss does not keep a log", "TestAPurgeLeavesTheMisreadLogOfAnAcceptedLoss", []edit{
		{"node/keptlog.go", "return kept.Accepted", "return kept.Safe"},
	}},
	{"kept: a later loss keeps an intact log", "TestALossAfterANodeHasCaughtUpKeepsNoIntactLog", []edit{
		{"node/keptlog.go", "if log.Settled() && !log.Loud {", "if false {"},
		{"storage/store/keep.go", "s.stake, changed = new(kept.Stake), true", ""},
	}},
	{"disks: a read is waited for without end", "TestAPartWhoseReadsNeverReturnStallsNothing", []edit{
		{"sys/disk/waiter.go", "Patience = 30 * time.Second", "Patience = 30 * time.Hour"},
	}},
	{"disks: an error that has passed is taken for a hole", "TestPartsThatCanBeReadAgainAreNoHole", []edit{
		{"node/keep/search.go", "k.recheckCopies(ctx, req)", ""},
	}},
	{"disks: a part with a bad inode still counts", "TestAPartWithABadInodeIsReplaced", []edit{
		{"storage/store/scrub.go", "} else if disk.Unreadable(err) {", "} else if disk.Unreadable(err) && !disk.BadInode(err) {"},
	}},
	{"disks: a lack of descriptors is damage", "TestNoDescriptorsIsNoDamage", []edit{
		{"sys/disk/errors.go", "syscall.EMFILE, ", ""},
	}},
	{"disks: the scrub reads the cache", "TestRotBeneathTheCacheIsHealedBeforeAPowerCutShowsIt", []edit{
		{"storage/store/readers.go", "return disk.Uncached(local), nil", "return local, nil"},
	}},
	{"disks: the reserve is never used", "TestAllDisksAreFullAndTheNodesRestart", []edit{
		{"storage/store/room.go", "return disk.HalveReserve(r.dir, keep)", "return false"},
	}},
}
