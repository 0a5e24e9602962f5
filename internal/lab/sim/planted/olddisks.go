package main

// oldDiskBugs each let an old copy of a disk, a node's or control's, pass for a current one.
var oldDiskBugs = []bug{
	{"rule 14: an empty peer bears out a disk", "TestRule14AnOldDiskBesideALostOneIsADoubt", []edit{
		{"core/quorum/standing.go", "return m.Forgetful && !m.Unchecked", "return false && !m.Unchecked"},
	}},
	{"rule 14: any doubt can be dismissed", "TestTheDoubtOfTwoLostDisksIsNotDismissed", []edit{
		{"core/quorum/doubt.go", " && !severalSeats(lost)", " && len(lost) >= 0"},
	}},
	{"salvage: the count of a crashed node is final", "TestOnlyAnOperatorCanTellTheDiskOfACrashedNodeFromASnapshot", []edit{
		{"core/quorum/doubt.go", " && lost.Disk.Stopped", ""},
	}},
	{"rule 15: only the fleet's epoch is compared", "TestRule15AnOldControlIsFoundOutAfterItsEpochHasCaughtUp", []edit{
		{"control/rebuild_confirm.go", "return r.Epoch < ref.Epoch", "return false"},
	}},
	{"rule 15: the policies' version is not compared", "TestRule15AnOldControlDoesNotBringBackADeletion", []edit{
		{"control/register.go", "s.lacksPolicies(id) || ", ""},
	}},
	{"rule 15: an unconfirmed record is marked", "TestRule15AnOldRecordGetsNoMarkUntilItsMembersAreHeard", []edit{
		{"control/register.go", "d.checkCompared(records...)", "d.checkCompared()"},
		{"control/rebuild_confirm.go", "; !confirmed {", "; false && !confirmed {"},
	}},
	{"rule 15: a forget changes an unconfirmed record", "TestRule15AForgetDoesNotHideThatARecordIsOld", []edit{
		{"control/changes.go", " && d.confirmed(r) {", " {"},
	}},
	{"rule 15: a seal counts with an old control", "TestRule15ASealThatNamesALaterRecordIsVoidForReplacedMachines", []edit{
		{"control/register.go", " || s.outdatedBy(m)", ""},
	}},
	{"rule 7: a clean stop is a seal", "TestAnOldDiskThatIsCutOffFromControlDoesNotVouchWhileTheRebuildWaits", []edit{
		{"control/register.go", "case sealed && old.HeardBy", "case old.Stop != nil && old.Stop.Digest == reg.Digest, sealed && old.HeardBy"},
	}},
	{"rule 7: a seal is proof for any tenure", "TestRule7ASealThatWasLeftOnAMachineProvesNothingToAnOldControl", []edit{
		{"control/register.go", " && old.HeardBy == d.Tenure.ID", ""},
	}},
	{"rule 7: a seal is proof beside any disk", "TestRule7AReturnedDiskProvesNothingToReplacedControlMachines", []edit{
		{"control/register.go", " && !reg.Adrift", ""},
	}},
	{"rule 15: a returned disk counts as sealed", "TestRule15AReturnedDiskThatIsAheadRebuildsNothing", []edit{
		{"node/member/memory.go", " && !s.Store.Boot().Adrift", ""},
	}},
	{"rule 7: a new tenure hears no running start", "TestRule7ASealCountsAgainOnceANewTenureHasHeardItsStart", []edit{
		{"control/commits.go", "entry.HeardBy != d.Tenure.ID", "false"},
	}},
	{"rule 15: a seal that is ahead of control abandons nothing", "TestRule12ASealThatIsAheadOfControlAbandonsWhatWasNotPromised", []edit{
		{"control/register.go", "m.Start > n.Start &&", "false &&"},
	}},
	{"rule 15: a start that a rebuild finds unproven stays ready", "TestRule15AnOldDiskThatAnOldControlAdmittedIsNeitherProvenNorReady", []edit{
		{"node/member/gate.go", " || v.standing.Proven(r) {", " || true {"},
	}},
	{"each start after a rebuild changes its records", "TestIntactNodesStartWithoutAThirdLongAfterARebuild", []edit{
		{"control/register.go", "old.rebuilt() && old.Disk == 0", "old.rebuilt()"},
	}},
	{"a grace passes while the policies cannot change", "TestNoGracePassesWhileThePoliciesCannotChange", []edit{
		{"control/tenant_floors.go", "if d.checkPolicies() != nil {", "if d.Waited, t.confirmedFor = t.waited(d), 0; d.checkPolicies() != nil {"},
	}},
	{"rule 15: a member need not remember its shard", "TestRule15MembersThatHaveLeftAShardWithNoCommandSinceDoNotVouchForIt", []edit{
		{"control/doubts.go", "reg.Formed && !remembered", "false && !remembered"},
	}},
	{"rule 15: an unsealed disk ends a rebuild", "TestRule15AnOldDiskDoesNotEndARebuild", []edit{
		{"control/rebuild.go", "return t.Start == 0 })", "return false })"},
	}},
	{"rule 16: a peer's record counts in any era", "TestRule16ANodeHelpsNoMoveOfAControlThatItHasLeft", []edit{
		{"node/member/view.go", "!told && r.Era", "false && r.Era"},
	}},
	{"rule 16: a rebuild goes by epochs alone", "TestRule16ARebuildKeepsAMoveThatALaterEpochOfOtherMachinesLacks", []edit{
		{"control/rebuild_branches.go", "dead[newest] = true", "dead[newest] = false"},
	}},
	{"rule 16: a rebuild drops the other branch's doubts", "TestRule16ARebuildKeepsADoubtThatOnlyTheOldMachinesRecorded", []edit{
		{"control/rebuild.go", "d.keepLosses(r, other)", "_ = other"},
	}},
	{"rule 16: a branch is not noticed", "TestRule16OldControlMachinesThatRestartDoNotUndoTheirSuccessorsMove", []edit{
		{"control/rebuild_branches.go", "id.EraFrom > 0 &&", "false &&"},
	}},
	{"an unknown start from before a rebuild begins another", "TestASpareNodeThatMissedARebuildRaisesNoDoubt", []edit{
		{"control/register.go", " && !s.leftOut(id)", ""},
	}},
	{"a rebuild fills no gap", "TestARebuildEndsWithoutAnyMemberOfAShard", []edit{
		{"control/rebuild.go", "ts.explainGaps(v)", "false"},
	}},
	{"P5: repair waits for every member", "TestTwoMembersConvergeWhileTheThirdStaysAway", []edit{
		{"node/repair/wants.go", "		copies := r.copies(rec)\n", "		copies := r.copies(rec)\n" +
			"if len(copies) < 2 || slices.ContainsFunc(copies, func(c copyOf) bool { return c.reliance != present }) {\ncopies = nil\n}\n"},
	}},
	{"a lone disk names the cluster", "TestALoneDiskNamesTheClusterOnlyOnAnOperatorsWord", []edit{
		{"control/rebuild_identity.go", "if v.named ||", "if true ||"},
	}},
	{"a displaced disk waits on a timer that absent nodes restart", "TestOriginalDisksComeBackAlthoughMostNodesAreDown", []edit{
		{"control/holder.go", "now-p.called", "now-p.heard"},
	}},
}
