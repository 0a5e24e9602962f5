package main

import (
	"slices"
	"strings"
)

// A bug is a few edits that each replace one piece of text in a file under internal/.
type bug struct {
	name     string
	caughtBy string // a test of package sim, or of another after its path under internal/ and a dot
	edits    []edit
}

// test returns the package and the name of the test that catches the bug.
func (b bug) test() (dir, name string) {
	if dir, name, elsewhere := strings.Cut(b.caughtBy, "."); elsewhere {
		return dir, name
	}
	return simDir, b.caughtBy
}

const simDir = "lab/sim"

type edit struct{ file, from, to string }

var bugs = slices.Concat(promiseBugs, joinBugs, diskBugs, timeBugs, repairBugs, regressionBugs, identityBugs, startBugs, recoveryBugs, oldDiskBugs, operationBugs, keeperBugs, copyBugs, queryBugs, labelBugs, healthBugs, shelvingBugs, machineBugs, statusBugs, signalBugs, fetchBugs, pieceBugs, shippingBugs, parkingBugs, remoteBugs, floodBugs, wideBugs, onsetBugs, yieldBugs, replayBugs, tenantBugs, seriesBugs, erasureBugs, upgradeBugs, usageBugs, backupBugs, rulerBugs, drawnBugs, limitBugs)

// promiseBugs break the rules of docs/guarantees.md, and the durability beneath them.
var promiseBugs = []bug{
	{"rule 1: a start with no seal is proven", "TestRule1And3AnOldDiskWaitsForBothPeers", []edit{
		{"control/register.go", "case sealed && old.HeardBy == d.Tenure.ID:", "case true:"},
	}},
	{"rule 2: a start takes its records from its own disk", "TestRule2AStartDoesNotTrustItsOwnRecords", []edit{
		{"node/member/session.go", "registered, err = ask(ctx, s, wire.Register, req, callTimeout)", `
			registered, err = ask(ctx, s, wire.Register, req, callTimeout)
			if err != nil && boot.Seal != nil {
				update := wire.Update{Records: s.remembered.Records, Nodes: s.remembered.Nodes}
				registered, err = &wire.Registered{Seal: *boot.Seal, UseSeal: true, Update: update}, nil
			}`},
	}},
	{"rule 2: a start does not raise its count", "TestRule7ASealFromAnEarlierStartIsVoid", []edit{
		{"control/register.go", "entry.Start++", "entry.Start = max(entry.Start, 1)"},
	}},
	{"rule 3: one peer's known is proof", "TestRule1And3AnOldDiskWaitsForBothPeers", []edit{
		{"core/quorum/standing.go", "case me != nil && len(s.Awaited(r)) == 0:", "case me != nil && len(s.Awaited(r)) <= 1:"},
	}},
	{"rule 4: two peers' acks save a write", "TestRule4TwoPeersDoNotSaveAWrite", []edit{
		{"node/ingest/coordinate.go", "type coordination struct {", "type coordination struct {\nacks int"},
		{"node/ingest/coordinate.go", "if c.acked {", "if err == nil {\nc.acks++\n}\nif c.acked {"},
		{"node/ingest/coordinate.go", "if err := r.committed(ctx, c.own, c.write.Keys); err != nil {", `
			if err := r.committed(ctx, c.own, c.write.Keys); err != nil {
				if sched.Sleep(ctx, r.rt, replicateTimeout/2); c.acks == 2 {
					return nil
				}`},
	}},
	{"rule 5: a catch-up is answered at once", "TestRule5ACatchUpWaitsForWritesInFlight", []edit{
		{"node/repair/survey.go", "r.store.Sync(ctx)", "ctx.Err()"},
	}},
	{"rule 6: a joiner merges from one member", "TestRule6AJoinerHearsFromTwoMembers", []edit{
		{"core/quorum/standing.go", "len(heard) >= 2", "len(heard) >= 1"},
	}},
	{"rule 6: the leaving member still counts", "TestRule6ALeaverDoesNotCount", []edit{
		{"core/quorum/record.go", " && (r.Move == nil || r.Move.Leaving != n)", ""},
	}},
	{"rule 7: the seal is not merged into known", "TestRule7ASealRemembersWhatTheDiskForgot", []edit{
		{"storage/store/lifecycle.go", "; own && (", "; false && own && ("},
	}},
	{"rule 7: a seal from any earlier start counts", "TestRule7ASealFromAnEarlierStartIsVoid", []edit{
		{"control/register.go", "m.Start == n.Start {", "m.Start <= n.Start {"},
	}},
	{"rule 8: a new disk does not fence the old one", "TestRule8AFrozenTwinIsFenced", []edit{
		{"control/register.go", "r.Member(id).Fence = old.Start + 1", ""},
	}},
	{"rule 8: a rebuild of control lifts the fence", "TestRule8ARebuildDoesNotLiftTheFence", []edit{
		{"control/register.go", " || !s.inherits(id, entry)", ""},
	}},
	{"rule 8: a rebuild keeps the old fences", "TestRule8ARebuildSeatsOneStartOfEachNode", []edit{
		{"control/rebuild.go", "r.Members[i].Fence = entry.Start;", "r.Members[i].Fence = m.Fence;"},
	}},
	{"rule 8: starts of rival rebuilds talk to each other", "TestRule8StartsOfRivalRebuildsDoNotBothSit", []edit{
		{"core/quorum/table.go", "return a != b &&", "return false &&"},
	}},
	{"rule 8: a witness adopts what it did not testify to", "TestRule8AWitnessIsBoundByItsTestimony", []edit{
		{"node/member/memory.go", "v.testified++", ""},
	}},
	{"rule 8: a peer answers before it has stored the fence", "TestRule8PeersStoreTheFenceBeforeTheyAnswer", []edit{
		{"core/quorum/record.go", "(m != nil && m.Displaced)", "(m != nil && false)"},
	}},
	{"rule 9: two marks are no doubt", "TestRule9TwoLostDisksAreADoubt", []edit{
		{"control/doubts.go", "other.Node == id || !other.Forgetful", "true"},
	}},
	{"rule 9: a record with one witness is no doubt", "TestRule9ARecordWithOneWitnessIsADoubt", []edit{
		{"control/rebuild.go", "!ts.attests(v, old)", "false"},
	}},
	{"rule 10: a child of a split answers for its parent", "TestRule10ASplitRetiresTheParent", []edit{
		{"core/quorum/table.go", "if r.Ref() == ref && !r.IsHint() {", "if (r.Ref() == ref || r.Keys != ref.Keys && ref.Keys.Covers(r.Keys)) && !r.IsHint() {"},
	}},
	{"rule 11: a former holder does not compare what is held", "TestRule11AFormerHolderWaitsForThreeCopies", []edit{
		{"node/repair/release.go", "return !f.confirmed(d.Day).Contains(d.Extent)", "return false"},
		{"node/repair/release.go", "if c.Held = intact.On(c.Day); f.pastDays", "if f.pastDays"},
	}},
	{"rule 12: one peer's refusal abandons a write", "TestRule12OneRefusalAbandonsNothing", []edit{
		{"node/ingest/coordinate.go", "if !c.acked && c.waiting == 0 {", "if !c.acked {"},
	}},
	{"rule 12: a write is reported saved with no mark", "TestRule12ACrashAbandonsNothingThatWasSaved", []edit{
		{"node/ingest/coordinate.go", "return c.store.Promise(c.write)", "return nil"},
	}},
	{"rule 12: a catch-up inherits abandoned writes", "TestRule12ARestartedPeerInheritsNoAbandonedWrite", []edit{
		{"node/repair/catchup.go", ".Subtract(h.abandoned.On(c.Day))", ".Subtract(extent.Extent{})"},
	}},
	{"rule 13: two displaced members take writes", "TestRule13TwoTwinsAreTheOnlyQuorum", []edit{
		{"core/quorum/standing.go", " && !r.Halted()", ""},
	}},
	{"the log is not fsynced", "TestPowerCutEverywhere", []edit{
		{"storage/wal/writer.go", "w.broken = w.file.Sync();", "w.broken = nil;"},
		{"storage/wal/writer.go", "outcome := disk.Commit(w.file, buf[:size], buf[size:], w.written)", "var outcome disk.Committed\n_, outcome.WriteErr = w.file.WriteAt(buf, w.written)"},
		{"storage/wal/writer.go", "w.broken != nil || w.reserved-w.written", "w.file != nil || w.reserved-w.written"},
	}},
	{"only a commit is not fsynced", "TestPowerCutEverywhere", []edit{
		{"storage/wal/writer.go", "outcome := disk.Commit(w.file, buf[:size], buf[size:], w.written)", "var outcome disk.Committed\n_, outcome.WriteErr = w.file.WriteAt(buf, w.written)"},
	}},
	{"a part is not fsynced", "TestPowerCutEverywhere", []edit{
		{"storage/bucket/local.go", "u.file.Sync(), ", ""},
	}},
	{"a part's name is not fsynced", "TestCrashInsideAJob", []edit{
		{"storage/bucket/local.go", "return u.dir.Sync()", "return nil"},
	}},
	{"a head claims min-to-max ids", "TestAMissedWriteLeavesAGap", []edit{
		{"storage/store/day.go", "t.ids.Add(e.ID)", "t.ids.Union(extent.IDsOf(extent.Run{Stream: e.ID.Stream, First: 1, Last: e.ID.Seq}))"},
	}},
	{"inputs are deleted before outputs are durable", "TestCrashInsideAJob", []edit{
		{"storage/store/rewriting.go", "group := s.claim(lineage.Merge, nil)", `
			for _, p := range w.inputs {
				_, _ = p.Reader(ctx)
				_ = s.cfg.Bucket.Delete(ctx, p.file.name())
			}
			group := s.claim(lineage.Merge, nil)`},
	}},
	{"trimming drops an outer claim", "TestALostPartIsFoundBehindFoldedClaims", []edit{
		{"core/lineage/fold.go", "c.folded(e.claim, needed))", "Claim{Kind: Fold, Outputs: e.claim.Outputs, Roots: c.parts[e.claim.Inputs[0]].extent})"},
	}},
	{"a swept part is adopted again", "TestASweptPartDoesNotComeBack", []edit{
		{"storage/store/rewrite.go", ", Tombstones: []index.Tombstone{{Files: file}}", ""},
		{"storage/store/damage.go", "s.tombstoneForDamage(f); ok {", "s.tombstoneForDamage(f); ok && false {"}, // that tombstone would do as well
	}},
	{"a query ignores coverage", "TestNoWholeCopyAnywhere", []edit{
		{"node/query/page.go", "default:\n\t\t\t\tgot.Merge(p)", "default:\ngot.Merge(p)\nreturn got, nil"},
	}},
}
