package main

// wideBugs each let one tenant's wide series take the room of the others.
var wideBugs = []bug{
	{"wide: labels do not count towards a glut", "TestWideSeriesLeaveTheLastOfTheHeadsToOtherTenants", []edit{
		{"core/rows/packed.go", "h.added > wideBytes/addedUnit", "false"},
	}},
	{"wide: a replica gives its last room to anyone", "TestWideSeriesLeaveTheLastOfTheHeadsToOtherTenants", []edit{
		{"node/ingest/glut.go", "nearlyFull && write.Batch.Len() > 0", "nearlyFull && write.Batch.Len() < 0"},
	}},
	{"wide: a fetch takes the last room", "TestWideSeriesLeaveTheLastOfTheHeadsToOtherTenants", []edit{
		{"storage/store/append.go", "s.AppendLeaving(s.cfg.MaxHeadBytes/SparedShare, writes)", "s.Append(writes)"},
	}},
}
