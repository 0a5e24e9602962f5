package main

// shelvingBugs each remove one of the rules by which control places shelves.
var shelvingBugs = []bug{
	{"shelves: a wiped node refills itself", "TestAWipedKeeperIsRebuiltByItsWholeZone", []edit{
		{"control/register.go", "(reg.Disk == 0 && len(", "(false && len("},
	}},
	{"shelves: a drain leaves them", "TestADrainedNodeIsLeftWithNoShelf", []edit{
		{"control/shelving/evict.go", "case n.Draining:", "case false:"},
	}},
	{"shelves: a zone that is away is replaced", "TestAZoneThatIsLongAwayKeepsItsShelvesAndSeats", []edit{
		{"control/shelving/replace.go", "n.standing.Gone && !p.braked", "n.standing.Gone"},
	}},
	{"shelves: a zone that is away loses its seats", "TestAZoneThatIsLongAwayKeepsItsShelvesAndSeats", []edit{
		{"control/placement/standins.go", "(p.Policy)) && !p.braked", "(p.Policy))"},
	}},
	{"shelves: one keeper is enough under the brake", "TestAZoneThatIsLongAwayKeepsItsShelvesAndSeats", []edit{
		{"control/shelving/replace.go", "} else if n.standing.Away {", "} else if false {"},
	}},
	{"waits: a lone node has the long one", "TestANodeThatFallsSilentAloneIsSoonReplaced", []edit{
		{"control/placement/absence.go", "if braked || together", "if true || braked || together"},
	}},
	{"waits: a clean stop has the short one", "TestANodeThatWasStoppedHasTheLongWait", []edit{
		{"control/placement/absence.go", " || n.Stopped", ""},
	}},
	{"waits: the last to return has none", "TestTheLastOfSeveralNodesToReturnIsNotReplacedAtOnce", []edit{
		{"control/placement/absence.go", "min(past.accompanied+", "min("},
	}},
	{"waits: a moment's contact ends one", "TestANodeWhoseLinkFlickersIsReplaced", []edit{
		{"control/calls.go", "p.beat != nil && now-p.heard >=", "false && now-p.heard >="},
	}},
	{"waits: an outage of most nodes restarts them", "TestAnOutageOfMostNodesRestartsNoWait", []edit{
		{"control/comebacks.go", "quiet < patience || p.live(now)", "true || quiet < patience || p.live(now)"},
	}},
	{"waits: a hung disk is rebuilt at once", "TestAHungDiskLosesItsSeatsLongBeforeItsShelves", []edit{
		{"control/placement/absence.go", " && !n.Hung", ""},
	}},
	{"waits: a rebuild goes on after a return", "TestARebuildStopsWhenTheNodeComesBack", []edit{
		{"control/shelving/replace.go", "back.Returned && back.Works()", "false && back.Works()"},
	}},
	{"returns: a former keeper deletes before control has decided", "TestANodeThatReturnsAfterItsRebuildHasNothingCopiedAgain", []edit{
		{"node/keep/release.go", " || r.View.MayGetBack(h.Shelf)", ""},
		noReadBack,
	}},
	{"returns: an earlier word lets it delete", "TestAReturnedNodeDeletesNothingWhileControlIsAway", []edit{
		{"node/member/pastdays.go", "uint64(s.Version) > v.shelving.letGo.Load()", "v.shelving.letGo.Load() == 0"},
	}},
	{"returns: every visit ends a rebuild", "TestANodeThatKeepsLeavingCancelsOnlyOneRebuild", []edit{
		{"control/comebacks.go", "now-r.away >= r.probation", "true"},
	}},
	{"returns: a rebuilt control has given nobody up", "TestARebuiltControlGivesAReturnedNodeItsShelvesBack", []edit{
		{"control/shelves.go", "former[id] > kept[id]", "former[id] > kept[id] && false"},
	}},
	{"returns: a moment's return ends a rebuild", "TestANodeThatFlapsThroughItsRebuildsKeepsItsRows", []edit{
		{"control/keepers.go", " && !plain.Unsteady", ""},
	}},
	{"returns: seats stay with their successors", "TestANodeThatReturnsAfterItsRebuildHasItsSeatsBack", []edit{
		{"control/unseated.go", "later = d.awaitAgain(n.ID)", "later = nil"},
	}},
	{"rebuild: a dead member's late rows still count", "TestLateRowsOfADeadMemberDoNotOutlastItsRebuild", []edit{
		{"node/keep/wants.go", "rebuilding := k.View.Bulk().Rebuilding", "rebuilding := false"},
	}},
	{"waits: a failover restarts them", "TestAFailoverOfControlRestartsNoWait", []edit{
		{"control/waits.go", "if !due {", "if true || !due {"},
	}},
	{"waits: one that has ended stays stored", "TestAWaitThatHasEndedIsNotCarriedOverAFailover", []edit{
		{"control/waits.go", "now < stored || ", ""},
	}},
	{"waits: a failed disk's seats have one", "TestTheOpenDaysOfAFailedDiskAreNotWaitedFor", []edit{
		{"control/placement/absence.go", "if n.HasLostItsDisk() {", "if false {"},
	}},
	{"waits: a new address is trusted", "TestANewNodeThatNobodyReachesIsGivenNothing", []edit{
		{"control/health.go", "if seatedEarlier ||", "if true || seatedEarlier ||"},
	}},
	{"rebuild: it is dealt only once", "TestAStalledReceiverIsRelievedOfItsShelves", []edit{
		{"control/shelving/shelving.go", "if f.Rebuilding &&", "if false &&"},
	}},
	{"progress: moves are left out", "TestADrainCountsDown", []edit{
		{"node/keep/left.go", "left.Moving += bytes", "left.Moving++"},
	}},
	{"waits: a slow answer is none", "TestANewNodeIsGivenItsShareAlthoughAllLinksAreSlow", []edit{
		{"control/health/evidence.go", "if !s.Silent {\n\t\t\t\te.answered", "if !s.Silent && s.RoundTrip < slowRoundTrip {\ne.answered"},
	}},
	{"rebuild: seats wait with other moves", "TestTheSeatsOfADeadNodeDoNotWaitForItsShelves", []edit{
		{"node/repair/wants.go", " || why.rebuilding", ""},
	}},
	{"shelves: open days are not weighed", "TestShelvesAreCutAndPlacedBeforeTheirFirstDayCloses", []edit{
		{"node/shardload/shelves.go", "Open: openBytes[i]}", "Open: 0}"},
	}},
}
