package main

// diskBugs each remove one guard against a disk that rots, cannot be read or is full.
var diskBugs = []bug{
	{"disks: an error that has passed is taken for a hole", "TestPartsThatCanBeReadAgainAreNoHole", []edit{
		{"node/keep/search.go", "k.retryUnreadable(ctx, req)", ""},
	}},
	{"disks: a part with a bad inode still counts", "TestAPartWithABadInodeIsReplaced", []edit{
		{"storage/store/scrub.go", "} else if disk.Unreadable(err) {", "} else if disk.Unreadable(err) && !disk.BadInode(err) {"},
	}},
	{"disks: a lack of descriptors is damage", "TestNoDescriptorsIsNoDamage", []edit{
		{"sys/disk/errors.go", "syscall.EMFILE, ", ""},
	}},
	{"disks: the scrub reads the cache", "TestRotBeneathTheCacheIsHealedBeforeAPowerCutShowsIt", []edit{
		{"storage/store/scrub.go", "object = disk.Uncached(local)", "object = local"},
	}},
	{"disks: the reserve is never used", "TestAllDisksAreFullAndTheNodesRestart", []edit{
		{"storage/store/room.go", "return disk.HalveReserve(s.cfg.Dir, keep)", "return false"},
	}},
}
