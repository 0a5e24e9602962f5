package main

// diskBugs each remove one guard against a disk that rots, cannot be read or is full.
var diskBugs = []bug{
	{"misread: a start cuts off a tail that may have its missing commits", "TestALastCopyOutlivesAMisreadTail", []edit{
		{"storage/store/lifecycle.go", "\t\ts.doubtTails()\n", ""},
	}},
	{"misread: a reading with no fault ends the doubt of a tail", "TestALastCopyOutlivesAMisreadTail", []edit{
		{"storage/store/rescue.go", "fault = cmp.Or(fault, errShort)", "_ = errShort"},
	}},
	{"disks: a leaver deletes a copy that it cannot read", "TestALeaverKeepsTheLastCopyThatItCannotRead", []edit{
		{"node/repair/release.go", "f.record.Unaccepted(r.store.Custody(", "f.record.Unaccepted(r.store.Held("},
		{"storage/store/release.go", "s.dropping(d, c.Held.Clip(keys))", "s.dropping(d, e)"},
	}},
	{"disks: a keeper leaves with a copy that it cannot read", "TestALeaverKeepsTheLastCopyThatItCannotRead", []edit{
		{"node/keep/release.go", "owed := k.custody(pastDays, keys)", "owed := k.held(pastDays, keys)"},
	}},
	{"disks: a log that cannot be read is deleted", "TestALogThatAStartCannotReadIsStillACopy", []edit{
		{"storage/store/rescue.go", "return seg.spared || seg.unread", "return seg.spared"},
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
