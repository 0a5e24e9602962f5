package main

// upgradeBugs each remove one guard of the cluster version.
var upgradeBugs = []bug{
	{"upgrade: the finish overlooks nodes", "TestUpgradeSeeds", []edit{
		{"control/upgrade.go", "Awaited(target, controls, nodes); len", "Awaited(target, controls, nodes[:0]); len"},
	}},
	{"upgrade: the finish overlooks a node that is down", "TestTheFinishWaitsForAnOldNodeThatIsDown", []edit{
		{"control/wire/upgrade.go", "case n.Node.Forgotten || n.Build.WorksAt(v):", "case !n.Live || n.Build.WorksAt(v):"},
	}},
	{"upgrade: the finish overlooks control", "TestTheFinishWaitsForEveryControlProcess", []edit{
		{"control/upgrade.go", "Awaited(target, controls, nodes); len", "Awaited(target, controls[:0], nodes); len"},
	}},
	{"upgrade: an old copy of control finishes", "TestAnOldCopyOfControlDoesNotFinish", []edit{
		{"control/upgrade.go", "if !borneOut {", "if !borneOut && false {"},
	}},
	{"upgrade: a rebuild forgets the version", "TestARebuiltControlKeepsTheVersion", []edit{
		{"control/upgrade.go", "d.raise(w.ClusterVersion)", "_ = w"},
		{"control/upgrade.go", "d.raise(id.ClusterVersion)", ""},
	}},
	{"upgrade: a restored control keeps its old version", "TestARestoredControlKeepsTheVersion", []edit{
		{"control/upgrade.go", "d.raise(w.ClusterVersion)", "_ = w"},
		{"control/upgrade.go", "d.raise(id.ClusterVersion)", ""},
	}},
	{"upgrade: the index is not barred to the previous release", "TestTheIndexRecordsTheFinish", []edit{
		{"storage/wal/format.go", "if w.header.version >= version {", "if true {"},
	}},
}
