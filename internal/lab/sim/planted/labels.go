package main

// labelBugs each remove one thing that keeps label files harmless.
var labelBugs = []bug{
	{"labels: a file is used for writes that it does not cover", "TestLabelFilesOutliveARestartAndCoverNoLaterWrite", []edit{
		{"node/query/scan/filed.go", "!covered.Contains(src.extent)", "covered.IsEmpty()"},
	}},
	{"labels: a damaged file is kept", "TestDamagedLabelFilesChangeNoAnswerAndAreReplaced", []edit{
		{"storage/labelindex/archive.go", "lost && a.discard(r.stored)", "lost && false"},
	}},
	{"labels: files are written during a heal", "TestAHealGoesBeforeLabelFiles", []edit{
		{"storage/labelindex/builder.go", "!b.cfg.Healing() ||", "true ||"},
	}},
	{"labels: files fill the disk", "TestLabelFilesLeaveTheLastOfADiskToRows", []edit{
		{"storage/labelindex/write.go", "freePercent = 5", "freePercent = 0"},
	}},
	{"labels: files outlive their rows", "TestLabelFilesFollowTheirRows", []edit{
		{"storage/labelindex/builder.go", "return plan{}, stored, nil", "return plan{}, nil, nil"},
	}},
}
