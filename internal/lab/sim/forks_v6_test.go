package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// In these stories the tenants' rules fork while the cluster is at version 6, whose tables have no history.

// undoBesideAFailedPurge has only c hear of a purge. Control is then put back while c is away, and confirms an undo.
func (s *story) undoBesideAFailedPurge(away func()) {
	s.NoError(s.DeleteTenant(hide))
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	liftA, liftB := s.deafen(s.a), s.deafen(s.b)
	for range 8 {
		s.failRetention(sim.Namesake)
	}
	s.cut(s.c, s.a, s.b)
	s.Error(try(s.c, deleteNow))
	s.True(s.c.Node.View.Tenant(sim.Doomed).DeletedForGood())
	s.keepFromControl(s.c)
	away()
	s.Control.Restore(backup)
	liftA()
	liftB()
	s.Sleep(10 * time.Second)
	s.NoError(s.DeleteTenant(undo))
}

func TestBeforeTheFinishAFailedPurgeBeatsNoUndo(t *testing.T) {
	for name, laterCommands := range map[string]int{"its version is higher": 0, "its version is lower": 20} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.undoBesideAFailedPurge(func() {})
				for range laterCommands {
					s.NoError(try(s.a, undo))
				}
				s.Control.Kill()
				s.Control.Start()
				s.Sleep(10 * time.Second)
				s.heal()
				s.Sleep(time.Minute)
				s.whole(s.Hosts...)
				s.Len(s.doomedHolders(), len(s.Hosts))
			}, patientControl, beforeTheFinish)
		})
	}
}

// Without control's own word, nothing shows which of the two commands succeeded.
func TestBeforeTheFinishAForkThatNothingDecidesIsUnconfirmed(t *testing.T) {
	for name, decide := range map[string]func(*story){
		"it is undone": func(s *story) {
			s.NoError(s.DeleteTenant(undo))
			s.whole(s.Hosts...)
		},
		"it is undone after the finish": func(s *story) {
			s.FinishUpgrade()
			s.refusedAsUnconfirmed(time.Hour)
			s.NoError(s.DeleteTenant(undo))
			s.whole(s.Hosts...)
		},
		"it is confirmed": func(s *story) {
			s.Contains(s.confirm(true).Message, "an immediate purge")
			s.NoError(s.DeleteTenant(deleteNow))
			s.erasedInAMinute()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.undoBesideAFailedPurge(s.c.Kill)
				s.Control.Wipe()
				s.heal()
				s.c.Start()
				s.Control.Start()
				s.Sleep(time.Minute)
				s.refusedAsUnconfirmed(time.Hour)
				s.Len(s.doomedHolders(), len(s.Hosts))
				decide(s)
			}, patientControl, beforeTheFinish)
		})
	}
}

func TestBeforeTheFinishAnOverheardPurgeHidesNothingUnmarked(t *testing.T) {
	playTenants(t, func(s *story) {
		s.undoBesideAFailedPurge(func() {})
		s.a.Node.View.OverhearTenants(s.c.Node.View.Tenants().After(0))
		s.ErrorContains(s.QueryAll(s.a, false), "unconfirmed")
	}, patientControl, beforeTheFinish)
}

// Before it reaches control again, c has only its polls to tell it that its rules are of an era which control has left.
func TestBeforeTheFinishANodeWithAFailedCommandHidesNothingUnmarked(t *testing.T) {
	for name, fork := range map[string]func(*story){
		"a purge":                          func(s *story) { s.undoBesideAFailedPurge(func() {}) },
		"one with the version of the undo": func(s *story) { s.undoBesideAFailedCommand(1, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				fork(s)
				s.Net.Heal()
				s.Sleep(5 * time.Second)
				s.ErrorContains(s.QueryAll(s.c, false), "unconfirmed")
				s.heal()
				s.Sleep(time.Minute)
				s.whole(s.Hosts...)
			}, patientControl, beforeTheFinish)
		})
	}
}

func TestBeforeTheFinishANodeWithAFailedCommandMissesNoDeletion(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		liftA, liftB := s.deafen(s.a), s.deafen(s.b)
		for range 8 {
			s.failRetention(sim.Namesake)
		}
		s.cut(s.c, s.a, s.b)
		s.keepFromControl(s.c)
		s.Control.Restore(backup)
		liftA()
		liftB()
		s.Sleep(10 * time.Second)
		s.NoError(s.DeleteTenant(hide))
		s.Less(s.a.Node.View.ToldTenants().Version, s.c.Node.View.ToldTenants().Version)
		s.Net.Heal()
		s.Sleep(5 * time.Second)
		s.ErrorContains(s.Query(s.c, query.Request{Tenant: sim.Doomed, MaxTime: s.World.Now().UnixMilli()}), "unconfirmed")
		s.heal()
		s.Sleep(time.Minute)
		s.NoError(s.DeleteTenant(undo))
		s.whole(s.Hosts...)
	}, patientControl, beforeTheFinish)
}

func TestBeforeTheFinishNodesThatReachARestoredControlRefuseNothing(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.NoError(s.DeleteTenant(hide))
		s.NoError(s.DeleteTenant(undo))
		s.Control.Restore(backup)
		s.Sleep(30 * time.Second)
		s.a.Kill()
		s.a.AwaitServing()
		s.Sleep(5 * time.Second)
		s.whole(s.Hosts...)
	}, patientControl, beforeTheFinish)
}
