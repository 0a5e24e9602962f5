package main

const markSeeds = "node/backup.TestMarkSeeds"

// backupBugs each remove one safeguard of a backup or a restore.
var backupBugs = []bug{
	{"backup: one member's word is enough", "TestABackupThatTwoMembersCannotVouchForIsPartial", []edit{
		{"node/query/needs.go", "append(needs.Gaps, Lack{Gap: s.unvouchedGap(heard)}), true", "needs.Gaps, false"},
	}},
	{"backup: a doubt is no gap", "TestABackupNamesADoubt", []edit{
		{"node/query/needs.go", "s.recordedLacks()...", "s.recordedLacks()[:0]..."},
	}},
	{"backup: a hole is no gap", "TestABackupNamesAHoleUnlessThePlaceHasItsRows", []edit{
		{"node/backup/create.go", "append(s.gaps, gap), false", "s.gaps, gap.Accepted || true"},
	}},
	{"backup: a sifted file claims all of its part's writes", "TestALaterBackupCopiesOnlyNewRowsOfAMergedPart", []edit{
		{"node/backup/serve.go", "slice.Extent.Intersect(need.Extent), need.Periods", "slice.Extent, need.Periods"},
	}},
	{"backup: a survey goes by the present horizon", "TestABackupKeepsTheHorizonWithWhichItBegan", []edit{
		{"node/query/needs.go", "max(first, purgeLine).Start()", "max(first, r.cfg.View.Horizon()).Start()"},
	}},
	{"backup: it keeps a horizon that has been purged", "TestABackupWhoseFirstDaysArePurgedBeginsLater", []edit{
		{"node/backup/create.go", "last.PurgeLine <= c.outline.Horizon && ", ""},
	}},
	{"backup: it keeps a horizon that was old", "TestABackupThatHearsLateOfALongerRetentionReachesBack", []edit{
		{"node/backup/create.go", " && c.outline.Horizon <= last.Horizon", ""},
	}},
	{"backup: the cuts are from before the copy", "TestABackupRecordsThePoliciesThatTheMembersHave", []edit{
		{"node/backup/create.go", "gaps, last.Cuts,", "gaps, outline.Cuts,"},
	}},
	{"backup: the command's clock dates it", "TestABackupIsDatedByTheClustersTime", []edit{
		{"node/backup/create.go", "time.UnixMilli(outline.Now)", "to.Runtime.Now()"},
	}},
	{"backup: a manifest's undone purge begins no history", "TestABackupOfASiteThatWasPutBackBeginsAHistory", []edit{
		{"storage/place/draft.go", "d.admit(base.Purges)", "d.admit(nil)"},
	}},
	{"backup: a file does not name its purges", "TestAFileShowsItsPurgeWithoutItsManifest", []edit{
		{"storage/place/draft.go", "d.purgesOf(s),", "d.purgesOf(s)[:0],"},
		{"storage/place/looks.go", ", Purges: d.purges.list()}", "}"},
	}},
	{"backup: erased blocks are fetched without their purge", "TestAHolderThatFetchedErasedBlocksNamesTheirPurge", []edit{
		{"node/fetch/copy.go", "f.view.OverhearTenants(reply.Tenants)", ""},
	}},
	{"backup: an unchecked file is used", "TestABackupUsesNoFileThatNoLookHasChecked", []edit{
		{"node/backup/create.go", "Awaits = c.draft.NextLook()", "Awaits = 0"},
	}},
	{"backup: a look does not record its purges", "TestALookNamesThePurgeThatAHolderDidNot", []edit{
		{"storage/place/looks.go", ", Purges: d.purges.list()}", "}"},
	}},
	{"backup: a superseded history expires at once", "TestABackupOfASiteThatWasPutBackBeginsAHistory", []edit{
		{"storage/place/expire.go", "if !policy.Superseded &&", "if policy.Superseded &&"},
	}},
	{"backup: it is whole beside an unconfirmed policy", "TestABackupKeepsWhatAnUnconfirmedPolicyHidesAndIsPartial", []edit{
		{"node/query/lines.go", "q.gaps.add(q.blindGap(extent.All, causeUnconfirmed, nil))", ""},
	}},
	{"retention: a write does not tell of a reopened day", "TestARowOfAReopenedDayIsReadAtOnce", []edit{
		{"node/ingest/senders.go", "r.view.OverhearLines(msg.Lines)", ""},
	}},
	{"marks: a later backup lifts them", markSeeds, []edit{
		{"core/quorum/unrestored.go", "_, ended := slices.BinarySearch(done.Ended, rest.Restore.Backup); ended &&", "len(done.Ended) > 0 && done.Ended[0] >= rest.Restore.Backup &&"},
	}},
	{"marks: a backup's own site needs none for its gaps", markSeeds, []edit{
		{"node/backup/missing.go", "g.Without(held); missing {", "g.Without(held); missing && !r.sameCluster() {"},
	}},
	{"marks: a backup hands on no gap", markSeeds, []edit{
		{"storage/place/gaps.go", "missing && !faulty", "missing && !faulty && false"},
	}},
	{"marks: endings cross histories", markSeeds, []edit{
		{"storage/place/gaps.go", "if d.base == d.last.ID {", "if d.last.ID != \"\" {"},
	}},
	{"marks: an erased file lifts those of a whole one", markSeeds, []edit{
		{"node/backup/missing.go", "floorsIn(undone, whole)", "floorsIn(undone[:0], whole)"},
	}},
	{"marks: any place has the last word on deletions", markSeeds, []edit{
		{"node/backup/readback.go", "return !known[m.backup()]", "return len(known) == 0"},
	}},
	{"marks: they wait for deleted rows", markSeeds, []edit{
		{"node/backup/leftout.go", "r.lastWord = r.hasLastWord(latest)", "r.lastWord = false"},
	}},
	{"marks: a later backup answers for no earlier one's names", markSeeds, []edit{
		{"node/backup/marks.go", "range r.othersMarked() {", "range r.othersMarked()[:0] {"},
	}},
	{"restore: hidden rows pass for restored", markSeeds, []edit{
		{"node/backup/readback.go", "c.Series == nil || r.req.Tenant", "c.Tenant != \"\" || r.req.Tenant"},
	}},
	{"expire: rows under new names do not count", markSeeds, []edit{
		{"storage/place/unrestored.go", "newest, l.of(h).backups, l.backups)", "newest, nil, l.backups)"},
	}},
	{"marks: rows that the members were not told of need none", markSeeds, []edit{
		{"node/backup/missing.go", "!held.IsEmpty() {", "held.IsEmpty() {"},
	}},
	{"restore: a former owner takes rows", "TestASalvageThroughANodeWithOldShelvesReachesThePresentKeepers", []edit{
		{"node/salvage/placement.go", "return !slices.Contains(s.owners, r.view.Self())", "return false"},
	}},
	{"restore: the members are not told of a mark", "TestAMarkReachesEveryQueryBeforeARestoreGoesOn", []edit{
		{"node/salvage/salvage.go", "return r.tellMembers(ctx, &inheritance{Record: records[i]})", "return nil"},
	}},
	{"restore: one owner is enough", "TestARestoreNeedsTwoOwners", []edit{
		{"node/salvage/receive.go", "return 2", "return 1"},
	}},
	{"restore: the members are not told", "TestTheMembersKnowRestoredRowsAtOnce", []edit{
		{"node/salvage/announce.go", "err != nil || inv.Known.IsEmpty()", "err != nil || inv != nil"},
	}},
}
