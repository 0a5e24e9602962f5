package main

// backupBugs each remove one safeguard of a backup or a restore.
var backupBugs = []bug{
	{"backup: one member's word is enough", "TestABackupThatTwoMembersCannotVouchForIsPartial", []edit{
		{"node/query/needs.go", "append(needs.Gaps, s.unvouchedGap(heard)), true", "needs.Gaps, false"},
	}},
	{"backup: a doubt is no gap", "TestABackupNamesADoubt", []edit{
		{"node/query/needs.go", "s.recordedGaps(nil)...", "s.recordedGaps(nil)[:0]..."},
	}},
	{"backup: a hole is no gap", "TestABackupNamesAHoleUnlessThePlaceHasItsRows", []edit{
		{"node/admin/backup/create.go", "append(s.gaps, gap), false", "s.gaps, gap.Accepted || true"},
	}},
	{"backup: a sifted file claims all of its part's writes", "TestALaterBackupCopiesOnlyNewRowsOfAMergedPart", []edit{
		{"node/admin/backup/serve.go", "slice.Extent.Intersect(need.Extent), need.Periods", "slice.Extent, need.Periods"},
	}},
	{"restore: one owner is enough", "TestARestoreNeedsTwoOwners", []edit{
		{"node/admin/salvage/receive.go", "return 2", "return 1"},
	}},
	{"restore: the members are not told", "TestTheMembersKnowRestoredRowsAtOnce", []edit{
		{"node/admin/salvage/announce.go", "err != nil || inv.Known.IsEmpty()", "err != nil || inv != nil"},
	}},
}
