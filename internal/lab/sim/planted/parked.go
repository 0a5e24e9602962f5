package main

// parkingBugs break a stand-in that keeps writes only in its log.
var parkingBugs = []bug{
	{"parking: the segment goes before the replay", "TestAParkedWriteThatIsTheLastCopyOutlivesAPowerCut", []edit{
		{"storage/store/segments.go", "oldest = min(oldest, p.segment.Number)", "_ = p"},
	}},
	{"parking: a read wakes nothing", "TestParkedWritesAreReadWhenASecondMemberFails", []edit{
		{"storage/store/replay.go", "return from <= p.day && ", "return false && from <= p.day && "},
	}},
	{"parking: the writes are not vouched for", "TestParkedWritesAreReadWhenASecondMemberFails", []edit{
		{"storage/store/day.go", "for _, p := range parked {", "for _, p := range parked[:0] {"},
	}},
	{"parking: a second failure goes unnoticed", "TestAStandInReplaysUnaskedWhenASecondMemberFails", []edit{
		{"node/parking.go", "return m.Node != self && ", "return false && m.Node != self && "},
	}},
	{"parking: a purge overlooks the log", "TestADeletedTenantLeavesAStandInsLog", []edit{
		{"storage/store/tenants.go", "tenants = append(tenants, p.tenants...)", ""},
	}},
}
