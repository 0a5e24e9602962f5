package main

// keeperBugs each remove one clause of the rules in docs/history.md.
var keeperBugs = []bug{
	{"H2: deleting rows forgets their writes", "TestH2MembersVouchForWhatTheyHaveHandedOver", []edit{
		{"storage/store/release.go", "edit.Days = append(edit.Days, day)", "edit.Days = append(edit.Days, d.forgetting(day, w.Extent, commit))"},
	}},
	{"H3: a member fetches closed days", "TestH3OnlyKeepersFetch", []edit{
		{"node/keep/examine.go", "if h.Keeps(self) {\n\t\tv.shortfall", "if true {\nv.shortfall"},
		{"node/keep/wants.go", " && h.Keeps(self)", " && self != \"\""},
	}},
	{"H4: members learn nothing from keepers", "TestH4MembersLearnOfHistoryFromTheKeepers", []edit{
		{"node/keep/learn.go", "if len(cells) == 0 {", "if true {"},
	}},
	{"H4: members believe one keeper", "TestH4OneKeeperIsNotBelieved", []edit{
		{"node/keep/learn.go", "kept[i+1:]", "kept[i:]"},
	}},
	{"H5: two keepers allow a release", "TestH5AReleaseNeedsThreeKeepers", []edit{
		{"node/keep/release.go", "range h.Keepers {", "range h.Keepers[:2] {"},
		noReadBack,
	}},
	{"H5: an old answer allows a release", "TestH5AnOldConfirmationDoesNotCount", []edit{
		{"node/keep/release.go", " || now-a.asked > ConfirmedFor", ""},
		noReadBack,
	}},
	{"H6: rows that are being deleted confirm a release", "TestH6RowsOnTheirWayOutConfirmNothing", []edit{
		{"node/keep/keep.go", "NewSemaphore(cfg.Runtime, 1)", "NewSemaphore(cfg.Runtime, 2)"},
		{"node/keep/ask.go", "return k.View.AwaitShelvesStored(ctx)", "return nil"},
	}},
	{"H6: answers at an older version allow a release", "TestH6AnswersCountAtOneVersion", []edit{
		{"node/keep/release.go", "return held, pastDays.Shelves.Current(h.Shelf)", "return held, true"},
		{"node/keep/watch.go", "s.Shelf, shelves[i] = record, s", "if shelves[i] = s; len(s.asking) == 0 {\ns.Shelf = record\n}"},
		noReadBack,
	}},
	{"H6: a release of open days outlives their closing", "TestH6AReleaseOfAnOpenDayEndsWhenItCloses", []edit{
		{"node/repair/release.go", " || pastDays.Open != f.pastDays.Open", ""},
	}},
	{"H7: the members' copies release a closed day", "TestH7TheMembersCopiesReleaseNoClosedDay", []edit{
		{"node/repair/release.go", "if c.Held = intact.On(c.Day); f.pastDays.Closed(c.Day) {", "if c.Held = c.Known.Extent; false {"},
	}},
	{"H8: a former keeper leaves before its copy is made up", "TestH8AWipedFormerKeeperStaysListedUntilItsCopyIsMadeUp", []edit{
		{"node/keep/release.go", "return len(d.owed.Intersect(somewhere).Subtract(confirmed)) == 0", "return len(confirmed) >= 0"},
	}},
	{"H8: a former keeper leaves while its files are missing", "TestH8AFormerKeeperWhoseMissingFilesAreTheLastCopyStaysListed", []edit{
		{"storage/store/custody.go", ".Union(d.missing().Clip(keys))", ""},
	}},
	{"H8: a node with unlisted rows stays unlisted", "TestH8AnOldDiskIsListedAndFillsAHole", []edit{
		{"node/keep/release.go", "case len(r.unlisted(pastDays, h.Keys)) > 0:", "case false:"},
	}},
	{"H9: holders are asked once", "TestH9RowsThatChangeHandsAreFound", []edit{
		{"node/keep/search.go", "second, err := k.search(ctx, s.Holders, req)", "second := first"},
	}},
	{"H9: a loss between two answers is ignored", "TestH9ALossBetweenTheAnswersVoidsThem", []edit{
		{"node/keep/search.go", " || first[i].Losses != second[i].Losses", ""},
	}},
	{"H9: rows that are being fetched do not count", "TestH9RowsOnTheirWayAreNoHole", []edit{
		{"node/keep/search.go", "extent.UnionByDay(arriving, held)", "extent.UnionByDay(arriving[:0], held)"},
	}},
	{"H9: asking in vain hides a hole", "TestH9AHoleIsListedWhileKeepersAskInVain", []edit{
		{"node/keep/search.go", "k.Fetcher.AwaitOffers(ctx, req.Shard.Keys, req.Ignore)", ""},
	}},
	{"H10: nodes do not remember their shelves", "TestH10NodesRememberTheirShelves", []edit{
		{"node/member/pastdays.go", "if len(encoded) == 0 {", "if true {"},
	}},
	{"H10: a hole is declared while a node is unheard", "TestH10NoHoleUntilEveryNodeIsHeard", []edit{
		{"node/keep/search.go", "if shelf.Unsure {", "if false {"},
	}},
	{"holes: a joiner is not asked", "TestThereIsNoHoleWhileAJoinerHasTheRows", []edit{
		{"node/keep/search.go", "if rec.Move != nil {", "if false {"},
	}},
	{"a stand-in inherits nothing of closed days", "TestAStandInInheritsOnlyWhatOneMemberKnows", []edit{
		{"node/repair/catchup.go", "store.CellOn(other.cells, c.Day).Known.Extent", "c.Known.Extent"},
	}},
	{"a stand-in that keeps its seat never inherits the rest", "TestAStandInThatKeepsTheSeatInheritsTheRest", []edit{
		{"node/repair/catchup.go", "if mustComplete(rec, self) && rec.Member(peer) != nil && !completed {", "if completed {"},
	}},
}
