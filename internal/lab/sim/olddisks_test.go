package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// In these stories a node's disk, or control's, is an old copy that no count shows to be old.

func (s *story) tryDismiss(req adminapi.DismissRequest) (result adminapi.Dismissed, err error) {
	err = s.c.Do(func(ctx context.Context, n *node.Node) (err error) {
		result, err = n.Admin.Dismiss(ctx, req)
		return err
	})
	return result, err
}

// dismiss waits for the doubts of rule 14, and has an operator say that no disk was put back.
func (s *story) dismiss() {
	s.heal()
	s.dismissNow()
}

// dismissNow is dismiss without healing the network.
func (s *story) dismissNow() {
	s.awaitAllProven()
	s.dismissAll()
}

// dismissAll is dismissNow without starting any node.
func (s *story) dismissAll() {
	s.Sleep(5 * time.Second) // for the other shards
	result, err := s.tryDismiss(adminapi.DismissRequest{All: true})
	s.NoError(err)
	s.NotEmpty(result.Dismissed)
	s.Empty(result.Open)
}

// cutPower takes the seals of all hosts, and stops them and control.
func (s *story) cutPower() {
	s.Control.Kill()
	for _, h := range s.Hosts {
		h.PowerCut()
	}
}

// startInTurn starts hosts a few seconds apart, which is time enough for each to register if it may.
func (s *story) startInTurn(hosts ...*sim.Host) {
	for _, h := range hosts {
		h.Start()
		s.Sleep(3 * time.Second)
	}
}

// spendEpochs has control give out epochs, by restarting a host.
func (s *story) spendEpochs(h *sim.Host, n quorum.Epoch) {
	for range n {
		h.Kill()
		h.AwaitServing()
	}
}

func (s *story) newestEpoch() (epoch quorum.Epoch) {
	for _, r := range s.Table() {
		epoch = max(epoch, r.Epoch)
	}
	return epoch
}

func TestRule14AnOldDiskBesideALostOneIsADoubt(t *testing.T) {
	for name, controlWentBack := range map[string]bool{"control was away": false, "control went back too": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.c.Kill()
				s.Sleep(time.Second)
				backup, old := s.Control.Backup(), images(s.b)
				if !controlWentBack {
					s.Control.Kill()
				}
				s.save(s.a)
				s.a.Wipe()
				s.b.RollBack(old[s.b])
				s.cutPower()
				s.Control.Restore(backup)
				s.awaitAllProven()
				s.refused(s.Hosts...)
			})
		})
	}
}

func TestRule14AnOperatorEndsTheDoubtOfAPowerCutThatKilledOneDisk(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.cutPower()
		s.a.Wipe()
		s.heal()
		s.Control.Start()
		s.awaitAllProven()
		s.refused(s.Hosts...)
		doubt := s.Holes(s.c).Doubts[0]
		s.Contains(doubt.Cause, "restarted without a seal, so that its disk may be an old copy, before "+string(s.a.ID)+" had recovered")
		s.Equal("stemma holes dismiss "+doubt.ID, doubt.Next[0].Command)
		s.dismiss()
		s.unaided()
	})
}

func TestTheDoubtOfTwoLostDisksIsNotDismissed(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnlyOnAAndB()
		s.c.AwaitServing()
		s.c.PowerCut()
		lost := s.stopAndLoseDisks(s.a, s.b)
		s.Sleep(5 * time.Second)
		result, err := s.tryDismiss(adminapi.DismissRequest{All: true})
		s.NoError(err)
		s.Empty(result.Dismissed)
		_, err = s.tryDismiss(adminapi.DismissRequest{IDs: result.Open})
		s.ErrorContains(err, "cannot be dismissed")
		s.refused(s.Hosts...)

		s.Zero(s.salvage(lost[s.a]).Settled, "what b saved with c is only on a disk that may be old")
		s.dismiss()
		s.unaided()
	}, noSeals)
}

// saveBehindAStandIn saves a write on c and a stand-in for a, and stops everything. It returns control's data from before the stand-in.
func (s *story) saveBehindAStandIn(meanwhile func()) (backup []control.Entry, newest quorum.Epoch) {
	standIn := s.outsiders()[0]
	s.save(s.a)
	s.a.Kill()
	s.Sleep(time.Second)
	backup = s.Control.Backup()
	meanwhile()
	s.Await("a has a stand-in", func() bool { return s.proven(standIn) })
	s.Sleep(5 * time.Second)
	s.b.Kill()
	s.save(standIn)
	newest = s.newestEpoch()
	s.c.Kill()
	standIn.Kill()
	return backup, newest
}

// foundOut requires that control has been shown to be an old copy, and that a node refuses queries meanwhile.
func (s *story) foundOut(via *sim.Host) {
	s.refused(via)
	status := s.Status(via).Control
	s.True(status.Rebuilding || s.recordAt(via).Epoch > quorum.RebuildGap, "control goes on from its old records")
}

func TestRule15AnOldControlIsFoundOutAfterItsEpochHasCaughtUp(t *testing.T) {
	play(t, func(s *story) {
		backup, newest := s.saveBehindAStandIn(func() {})
		s.Control.Restore(backup)
		s.spendEpochs(s.a, newest)
		s.startInTurn(s.b)
		s.foundOut(s.a)
	}, nodes(4))
}

func TestAnOldControlAloneNeedsNoOperator(t *testing.T) {
	play(t, func(s *story) {
		backup := s.Control.Backup()
		s.moveOut(s.a)
		s.save(s.b)
		s.Sleep(time.Minute)
		s.Control.Restore(backup)
		s.awaitRebuilt(s.b)
		s.Empty(s.Holes(s.b).Doubts)
		s.unaided()
	}, nodes(4))
}

func TestARecentCopyOfControlCastsNoDoubtOnNodesThatRanThroughout(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.part(s.Control, s.a, s.b)
		s.throttleTo(s.c, 1<<30)
		s.Control.Restore(backup)
		s.heal()
		s.Sleep(30 * time.Second)
		s.Greater(s.newestEpoch(), quorum.Epoch(quorum.RebuildGap), "control was not rebuilt")
		s.Empty(s.Holes(s.b).Doubts)
		s.unaided()
	})
}

// The old copy admits a and b, and then control restarts. What c knows better is older than either tenure.
func TestRule15StartsThatAnOldControlAdmittedStayUncheckedAfterItRestarts(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.a.Kill()
		s.b.Kill()
		s.spendEpochs(s.c, 20)
		s.throttleTo(s.c, 1<<30)
		s.c.Isolate()
		s.Control.Restore(backup)
		s.startInTurn(s.a, s.b)
		s.Control.Restore(s.Control.Backup())
		s.Sleep(10 * time.Second)
		s.heal()
		s.Sleep(30 * time.Second)
		s.NotEmpty(s.Holes(s.b).Doubts)
	})
}

func TestRule15AnOldRecordGetsNoMarkUntilItsMembersAreHeard(t *testing.T) {
	play(t, func(s *story) {
		backup, newest := s.saveBehindAStandIn(func() {})
		s.c.Wipe()
		s.c.PowerCut()
		s.Control.Restore(backup)
		s.spendEpochs(s.a, newest)
		s.startInTurn(s.c, s.b)
		s.foundOut(s.a)
	}, nodes(4))
}

func TestRule15AForgetDoesNotHideThatARecordIsOld(t *testing.T) {
	play(t, func(s *story) {
		backup, newest := s.saveBehindAStandIn(func() {})
		s.Control.Restore(backup)
		s.spendEpochs(s.a, newest)
		s.c.Destroy()
		s.Forget(s.c.ID)
		s.startInTurn(s.b)
		s.foundOut(s.a)
		s.AddHost()
	}, nodes(4))
}

func TestRule15ASealThatOutlivesTwoOldDisksIsVoid(t *testing.T) {
	play(t, func(s *story) {
		old := images(s.b)
		backup, _ := s.saveBehindAStandIn(func() { old = images(s.b) })
		s.b.RollBack(old[s.b])
		s.Control.Restore(backup)
		s.startInTurn(s.a, s.b)
		s.refused(s.a, s.b)
	}, nodes(4))
}

// The old machines keep their tenure, and have heard both starts. Only b's seal shows that they lack a record.
func TestRule15ASealThatNamesALaterRecordIsVoidForReplacedMachines(t *testing.T) {
	play(t, func(s *story) {
		var image *simdisk.Disk
		var old *sim.ControlPlane
		s.saveBehindAStandIn(func() {
			image, old = s.b.Disk.Durable(), s.ReplaceTwoControls(true)
			s.part(old, s.Hosts...)
		})
		s.b.RollBack(image)
		s.heal()
		s.part(s.Control, s.a, s.b)
		s.startInTurn(s.a, s.b)
		s.refused(s.a, s.b)
	}, nodes(4))
}

func TestRule15AnOldCleanStopProvesNothingBesideALaterSeal(t *testing.T) {
	play(t, func(s *story) {
		s.b.Stop()
		s.c.Kill()
		backup, old := s.Control.Backup(), images(s.b)
		s.b.AwaitServing()
		s.save(s.a)
		s.a.Kill()
		s.b.RollBack(old[s.b])
		s.Control.Restore(backup)
		s.startInTurn(s.b, s.c)
		s.refused(s.b, s.c)
	})
}

func TestIntactNodesStartWithoutAThirdLongAfterARebuild(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.loseControl()
		s.Sleep(time.Minute)
		s.cutPower()
		s.Control.Start()
		s.startInTurn(s.a, s.b)
		s.save(s.a)
		s.unaided()
	})
}

// startAsWitnesses starts hosts that cannot reach control. They give out lodged counts, so no start is suspended for their sake.
func (s *story) startAsWitnesses(hosts ...*sim.Host) {
	for _, h := range hosts {
		s.keepFromControl(h)
		h.Start()
	}
}

func TestRule15MembersThatHaveLeftAShardDoNotVouchForItAgain(t *testing.T) {
	play(t, func(s *story) {
		others := s.outsiders()
		s.save(s.a)
		s.c.Kill()
		s.Sleep(time.Second)
		backup := s.Control.Backup()
		s.Await("c has a stand-in", func() bool { return !s.seated(s.c) })
		s.moveOut(s.a)
		s.moveOut(s.b)
		s.Forget(s.c.ID) // so that the others let go of their copies
		s.Await("both have released the shard", func() bool { return len(s.a.Node.View.Mine())+len(s.b.Node.View.Mine()) == 0 })
		s.save(others[0])
		s.Sleep(time.Second)
		newest := s.newestEpoch()
		s.cutPower()
		s.startAsWitnesses(others...)
		s.Control.Restore(backup)
		s.spendEpochs(s.c, 2*newest)
		s.throttleTo(s.c, 1<<30) // at a higher version than the forget
		s.startInTurn(s.a, s.b)
		s.Sleep(5 * time.Second)
		s.refused(s.a, s.b, s.c)
		s.c.Destroy()
	}, nodes(6))
}

// Here control's copy has every command, so nothing but the members' lack of the record shows that it is old.
func TestRule15MembersThatHaveLeftAShardWithNoCommandSinceDoNotVouchForIt(t *testing.T) {
	play(t, func(s *story) {
		others := s.outsiders()
		s.save(s.a)
		s.c.Kill()
		s.Sleep(time.Second)
		s.NoError(s.Drain(s.a.ID, false))
		s.NoError(s.Drain(s.b.ID, false))
		backup := s.Control.Backup()
		s.True(s.seated(s.a) && s.seated(s.b) && s.seated(s.c))
		s.Await("both have released the shard", func() bool { return len(s.a.Node.View.Mine())+len(s.b.Node.View.Mine()) == 0 })
		s.save(others[0])
		s.Sleep(time.Second)
		newest := s.newestEpoch()
		s.cutPower()
		s.startAsWitnesses(others...)
		s.Control.Restore(backup)
		s.spendEpochs(s.c, 2*newest)
		s.startInTurn(s.a, s.b)
		s.Sleep(5 * time.Second)
		s.refused(s.a, s.b, s.c)
	}, nodes(6), func(s *sim.Settings) { s.Policy.ReplaceAfter = time.Minute })
}

func TestRule15AnOldDiskDoesNotEndARebuild(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		old := images(s.b)
		s.a.Isolate()
		standIn := s.AddHost()
		s.cut(s.a, standIn)
		s.Await("a has a stand-in", func() bool { return s.proven(standIn) })
		s.Sleep(5 * time.Second)
		s.c.Isolate()
		s.save(standIn)
		standIn.Kill()
		s.b.RollBack(old[s.b])
		s.loseControl()
		for _, m := range s.Control.Members {
			s.link(s.a, m.Addr)
		}
		s.b.Start()
		s.Sleep(time.Minute)
		s.Contains(s.Status(s.a).Control.Absent, s.c.ID)
		s.heal()
		s.Sleep(time.Minute)
		s.CheckVouchers()
		s.False(slices.ContainsFunc(s.a.Node.View.Mine(), func(r *quorum.Record) bool { return len(r.Doubts) > 0 }))
	})
}

func TestTheDoubtOfARebuildIsDatedByTheNodes(t *testing.T) {
	play(t, func(s *story) {
		s.SetSkew("c0", -time.Hour)
		s.Sleep(time.Second)
		backup := s.Control.Backup()
		s.spendEpochs(s.c, 5)
		s.c.Isolate()
		s.a.Kill()
		s.b.Kill()
		s.Control.Restore(backup)
		s.a.AwaitServing() // before the rebuild, so that it is that which finds the doubt
		s.b.AwaitServing()
		s.heal()
		s.awaitRebuilt(s.c)
		s.Sleep(5 * time.Second)
		s.WithinDuration(s.World.Now().Add(10*time.Minute), time.UnixMilli(s.Table().At(s.Series[0].Key).Doubts[0].Until), time.Minute)
	}, oneControl)
}

func TestRule15AnOldControlDoesNotBringBackADeletion(t *testing.T) {
	for name, c := range map[string]struct{ diskToo, powerCut bool }{
		"control alone":                  {},
		"with a disk whose seal remains": {diskToo: true},
		"with a disk, and no seals":      {diskToo: true, powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.NoError(s.DeleteTenant(hide))
				s.a.Kill()
				s.Sleep(time.Second)
				backup, old := s.Control.Backup(), images(s.b)
				s.NoError(s.DeleteTenant(undo))
				s.b.Kill()
				s.c.Kill()
				if c.diskToo {
					s.b.RollBack(old[s.b])
				}
				if c.powerCut {
					s.cutPower()
				}
				s.Control.Restore(backup)
				s.spendEpochs(s.a, 5)
				s.startInTurn(s.b)
				s.False(s.proven(s.b))
				s.startInTurn(s.c)
				s.awaitAllProven()
				for _, h := range s.Hosts {
					s.Nil(h.Node.View.Tenant(sim.Doomed).Deletion)
				}
			}, patientControl)
		})
	}
}

func TestADeletionIsUndoneAfterAPowerCutWhileANodeStaysAway(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.cutPower()
		s.Control.Start()
		s.startInTurn(s.a, s.b)
		s.Sleep(5 * time.Minute)
		s.NoError(try(s.a, undo), "the undo is refused")
		s.NoError(s.DeleteTenant(undo))
		s.unaided()
		s.Less(s.newestEpoch(), quorum.Epoch(quorum.RebuildGap), "control was rebuilt")
	}, purgeInAMinute)
}

func TestRule15AnUndoUnderAnOldControlDiscardsNoOtherTenantsPolicy(t *testing.T) {
	for name, sealed := range map[string]bool{"the absent node has its seal": true, "it has none": false} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.NoError(s.DeleteTenant(hide))
				s.NoError(s.DeleteTenant(adminapi.DeleteRequest{Name: sim.Namesake}))
				s.a.Kill()
				s.Sleep(time.Second)
				backup, old := s.Control.Backup(), images(s.b)
				s.NoError(s.DeleteTenant(undo))
				s.b.RollBack(old[s.b])
				s.Control.Kill()
				s.a.PowerCut()
				s.b.PowerCut()
				if s.c.Kill(); !sealed {
					s.c.PowerCut()
				}
				s.Control.Restore(backup)
				s.startInTurn(s.a, s.b)
				s.spendEpochs(s.a, 5)
				s.NoError(s.DeleteTenant(adminapi.DeleteRequest{Name: sim.Namesake, Undo: true}))
				s.awaitAllProven()
				s.Sleep(10 * time.Second)
				for _, h := range s.Hosts {
					s.Nil(h.Node.View.Tenant(sim.Doomed).Deletion)
					s.Nil(h.Node.View.Tenant(sim.Namesake).Deletion)
				}
			}, patientControl)
		})
	}
}

func TestNoGracePassesWhileThePoliciesCannotChange(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.cutPower()
		s.Control.Start()
		s.startInTurn(s.a, s.b)
		s.Sleep(5 * time.Minute)
		s.startInTurn(s.c)
		s.Sleep(20 * time.Second)
		s.NoError(s.DeleteTenant(undo))
	}, purgeInAMinute)
}
