package main

// identityBugs each remove one check of whose a disk, a bucket or an id is.
var identityBugs = []bug{
	{"identity: a disk may be any node's", "TestAnotherNodesDiskIsRefused", []edit{
		{"storage/owner/places.go", "f.Node != p.cfg.Node", "false"},
	}},
	{"identity: a disk and its bucket may be of two clusters", "TestABucketHasOneOwner", []edit{
		{"storage/owner/places.go", "f.Cluster.Differs(other.Cluster)", "f.Cluster.Differs(other.Cluster) && false"},
	}},
	{"identity: an empty control gives any bucket away", "TestAnEmptyControlGivesNoClustersBucketAway", []edit{
		{"control/rebuild_identity.go", "reg.Cluster != 0 || reg.UnlabelledParts", "reg.UnlabelledParts"},
	}},
	{"identity: an empty control gives a released bucket away", "TestAnEmptyControlGivesNoClustersBucketAway", []edit{
		{"control/rebuild_identity.go", "reg.Cluster != 0 || reg.UnlabelledParts", "reg.Cluster != 0"},
	}},
	{"identity: a rebuild believes its first witness", "TestAnEmptyControlIsNotRebuiltFromAnotherClustersDisk", []edit{
		{"control/rebuild_identity.go", " || len(b.byCluster[t.Cluster]) > len(b.byCluster[b.leading])", ""},
	}},
	{"identity: peers are not asked for the holder", "TestAnIDIsRefusedWhileItsHolderIsHeard", []edit{
		{"control/holder.go", "peers := s.peersOf(entry.Node)", "peers := s.peersOf(entry.Node)[:0]"},
	}},
	{"identity: the holder's heartbeats do not count", "TestAnIDIsRefusedWhileItsHolderIsHeard", []edit{
		{"control/holder.go", "case p.live(now):", "case false:"},
	}},
	{"identity: a rebuild prefers a newcomer to the holder", "TestARebuildLeavesIDsWithTheirHolders", []edit{
		{"control/rebuild.go", "ts.keepHolders(s, &v)", ""},
	}},
	{"identity: a rebuild does not wait for the holder", "TestARebuildLeavesIDsWithTheirHolders", []edit{
		{"control/rebuild.go", "!ts.awaitsHolder()", "true"},
	}},
	{"identity: a newcomer's testimony replaces the holder's", "TestARebuildLeavesIDsWithTheirHolders", []edit{
		{"control/rebuild_identity.go", "old.Weight() > t.Weight()", "false"},
	}},
	{"identity: a displaced disk gets in while its successor restarts", "TestADisplacedDiskWaitsUntilItsSuccessorIsGone", []edit{
		{"control/holder.go", "now-p.called < t.Policy.StandInAfter", "false"},
	}},
	{"identity: a forgotten disk may return", "TestAForgottenIDIsUsedAgainOnAnEmptyDisk", []edit{
		{"control/holder.go", "reg.Disk != 0 || reg.Formed || ", ""},
	}},
	{"identity: a forgotten node's seal counts", "TestAForgottenIDIsUsedAgainOnAnEmptyDisk", []edit{
		{"control/holder.go", "entry.Start++", ""},
	}},
}
