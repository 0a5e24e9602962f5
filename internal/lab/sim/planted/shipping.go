package main

// shippingBugs break the shipping of log records.
var shippingBugs = []bug{
	{"shipping: a copy counts before its fsync", "TestAShippedCopyCountsOnlyOnceItIsSynced", []edit{
		{"storage/store/segment/copy.go", "err := c.log.Commit(); err != nil", "err := c.log.Write(); err != nil"},
		{"storage/store/segment/copy.go", "c.log.Durable(), nil", "c.log.Size(), nil"},
	}},
	{"shipping: the index keeps the segment's first length", "TestAShippedCopyCountsOnlyOnceItIsSynced", []edit{
		{"storage/store/adopt.go", "edit.Log.Segments[i].Length = length", "_ = i"},
	}},
	{"shipping: a purged row is stored", "TestAPurgedRowIsNotShipped", []edit{
		{"node/fetch/ship.go", "if len(tenants) == 0 {", "if true {"},
	}},
	{"shipping: the labels of writes that are not wanted are left out", "TestMissedWritesAreShippedAndNobodyFlushes", []edit{
		{"storage/store/segment/parcel.go", "picks = append(picks, Pick{Write{Location: defining[0]}, true})", ""},
	}},
	{"shipping: labels come only from the same day", "TestLabelsAreShippedFromOtherCells", []edit{
		{"storage/store/segment/parcel.go", "want := wants.On(l.day).Clip(l.keys)", "want := wants.On(l.day).Clip(l.keys)\nif want.IsEmpty() {\ncontinue\n}"},
	}},
	{"shipping: a segment is deleted before its replay", "TestAnAdoptedSegmentStaysUntilItIsFlushed", []edit{
		{"storage/store/segments.go", "needed = seg.pending || adopted[seg]", "needed = adopted[seg]"},
	}},
	{"shipping: a segment is deleted before its flush", "TestAnAdoptedSegmentStaysUntilItIsFlushed", []edit{
		{"storage/store/segments.go", "needed = seg.pending || adopted[seg]", "needed = seg.pending"},
	}},
	{"shipping: a source keeps a damaged segment", "TestASourceFindsDamageInTheLogThatItShips", []edit{
		{"storage/store/ship.go", "s.distrust(seg, err)", ""},
	}},
	{"shipping: a node that cannot read its log is shipped it again and again", "TestANodeThatCannotReadItsLogIsNotShippedAgain", []edit{
		{"storage/store/adopt.go", "if refused || err != nil {", "if _ = refused; err != nil {"},
	}},
	{"shipping: a slow receiver is never sent a flush", "TestASlowReceiverIsSentAFlush", []edit{
		{"node/fetch/cargo.go", "return speed > 0 &&", "return speed < 0 &&"},
	}},
	{"shipping: a former holder flushes the rows that it releases", "storage/store.TestAReleasedHeadIsNotFlushed", []edit{
		{"storage/store/release.go", "h.keys.Overlaps(keys) && !released(h)", "h.keys.Overlaps(keys)"},
	}},
	{"shipping: a zone follows its shards one by one", "TestAZoneFollowsAllItsShardsAtOnceAndNobodyFlushesForIt", []edit{
		{"node/repair/following.go", "for _, rec := range followed {", "for _, rec := range followed[:min(len(followed), len(before)+1)] {"},
		{"node/repair/following.go", "look = followLook", "look = time.Second"},
	}},
}
