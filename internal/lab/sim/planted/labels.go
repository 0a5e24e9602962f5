package main

// labelBugs each remove one thing that keeps label files harmless.
var labelBugs = []bug{
	{"labels: a stand-in indexes heads that nobody reads", "TestARestartedStandInDoesNotIndexItsHeads", []edit{
		{"node/labels.go", "return seat.For == \"\"", "return true"},
	}},
	{"labels: a file is used for writes that it does not cover", "TestLabelFilesOutliveARestartAndCoverNoLaterWrite", []edit{
		{"storage/labelindex/cover.go", "if !left.IsEmpty() {", "if left.Equal(p.Extent) {"},
	}},
	{"labels: prints count in a part that is not exact", "node/query.TestARowBeyondAPartsExtentIsNotTakenForItsTwins", []edit{
		{"node/query/scan/source.go", "!src.reader.ExactAs(src.part.ID)", "false"},
	}},
	{"labels: a fetched part is called exact", "TestSeeds", []edit{
		{"storage/store/install.go", "keys := part.KeysOf(blocks)", "w.MarkExact(); keys := part.KeysOf(blocks)"},
	}},
	{"labels: a damaged file is kept", "TestDamagedLabelFilesChangeNoAnswerAndAreReplaced", []edit{
		{"storage/labelindex/index.go", "lost && x.discard(r.stored)", "lost && false"},
	}},
	{"labels: files are written during a heal", "TestAHealGoesBeforeLabelFiles", []edit{
		{"storage/labelindex/builder.go", "!b.cfg.Healing() ||", "true ||"},
	}},
	{"labels: files fill the disk", "TestLabelFilesLeaveTheLastOfADiskToRows", []edit{
		{"storage/labelindex/write.go", "freePercent = 5", "freePercent = 0"},
	}},
	{"labels: files outlive their rows", "TestLabelFilesFollowTheirRows", []edit{
		{"storage/labelindex/builder.go", "return plan{drop: files.stored}, nil", "return plan{}, nil"},
	}},
	{"labels: a delta is used without one that it needs", "TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles", []edit{
		{"storage/labelindex/cover.go", "l.Files = append(l.Files, byID[id])", "if byID[id] != nil {\nl.Files = append(l.Files, byID[id])\n}"},
	}},
	{"labels: a head's newest series are passed over", "TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles", []edit{
		{"node/query/scan/narrow.go", "true, sc.keysMatching(newest)", "true, sc.keysMatching(newest)[:0]"},
	}},
	{"labels: a head forgets the files that list its old series", "TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles", []edit{
		{"storage/labelindex/heads.go", "f.bases[place].used = true", "_ = place"},
	}},
	{"labels: any series is taken for one that a file lists", "TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles", []edit{
		{"storage/labelindex/locate.go", "return b.handles.Has(ref) })", "return b.handles != nil })"},
	}},
	{"labels: a head's series are taken for dead", "TestTheOpenDayIsLookedUpExactlyWhateverBecomesOfItsLabelFiles", []edit{
		{"storage/head/lookup.go", "cs.spans[id/pageItems] = s", "_ = s"},
	}},
	{"labels: a refilled node makes its files anew", "TestARefilledNodeCopiesItsLabelFiles", []edit{
		{"node/labels.go", "Peers: n.labelPeers,", ""},
	}},
	{"labels: deltas keep a purged tenant", "TestAPurgeErasesATenantsLabelsFromTheOpenDay", []edit{
		{"storage/labelindex/purge.go", "if !p.During(section.MinTime, section.MaxTime) {", "if !p.During(section.MinTime, section.MaxTime) || file.Delta != nil {"},
	}},
	{"labels: a section that spans a purge is kept", "TestALabelFileWrittenInIgnoranceOfAPurgeIsReplaced", []edit{
		{"storage/labelindex/purge.go", "if !p.During(section.MinTime, section.MaxTime) {", "if p.Before <= section.MaxTime {"},
	}},
	{"labels: a reopened tenant's file is written again and again", "TestAReopenedTenantIsIndexedOnceWithoutItsPurgedSeries", []edit{
		{"storage/labelindex/write.go", "Since: purge.Before,", "Since: p.Day.Start(),"},
	}},
	{"labels: damage is copied from a peer", "TestANodeMakesTheLabelFilesThatItsPeersHaveDamaged", []edit{
		{"storage/labelfile/copy.go", "check(page.keys)", "_ = page"},
	}},
}
