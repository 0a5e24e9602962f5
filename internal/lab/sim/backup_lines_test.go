package sim_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// These stories are of reads and backups through nodes with old news of the horizon, the policies or the owners.

// interrupted is a cluster in which something happens before a backup's first survey.
type interrupted struct {
	backup.Cluster
	happen func()
	done   *bool
}

func (i interrupted) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	if !*i.done {
		*i.done = true
		i.happen()
	}
	return i.Cluster.Survey(ctx, h)
}

func (s *story) backUpAcross(via *sim.Host, happen func()) *place.Manifest {
	at := s.NewPlace()
	_, err := backup.Create(context.Background(), interrupted{via.Backups(), happen, new(bool)}, at, func(int64) {})
	s.NoError(err)
	_, manifest, err := at.Choose(context.Background(), "")
	s.NoError(err)
	return manifest
}

func hasDay(m *place.Manifest, day extent.Day) bool {
	return slices.ContainsFunc(m.Files, func(f place.File) bool { return f.Day == day })
}

func TestABackupKeepsTheHorizonWithWhichItBegan(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(40 * oneDay)
		made := s.backUpAcross(s.a, func() { s.retain(7 * oneDay) })
		s.Less(made.Horizon, old)
		s.True(hasDay(made, old))
		s.retain(90 * oneDay)
	}, oneControl)
}

func TestABackupWhoseFirstDaysArePurgedBeginsLater(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(40 * oneDay)
		made := s.backUpAcross(s.a, func() {
			s.retain(7 * oneDay)
			s.Await("the day is purged", func() bool { return s.b.Node.Store.PurgeLine() > old && s.c.Node.Store.PurgeLine() > old })
		})
		s.Greater(made.Horizon, old)
	}, oneControl, hastyPurge)
}

// saveOnAReopenedDay goes through the only node that has heard of a longer retention.
func (s *story) saveOnAReopenedDay() extent.Day {
	s.drop(func(p simnet.Packet) bool { return p.Method == "member.calendar" })
	for _, h := range []*sim.Host{s.a, s.b, s.c} {
		s.keepFromControl(h)
	}
	s.retain(oneYear)
	router := s.outsiders()[0]
	s.Await("the router has heard", func() bool { return router.Node.View.Horizon() < s.a.Node.View.Horizon() })
	at := s.World.Now().Add(-200 * oneDay)
	s.NoError(s.Write(router, s.NewRows(at, s.Series...)))
	return extent.DayOf(at.UnixMilli())
}

func TestARowOfAReopenedDayIsReadAtOnce(t *testing.T) {
	play(t, func(s *story) {
		s.Equal(len(s.Series), s.visible(s.saveOnAReopenedDay()))
	}, nodes(9), oneControl, patientControl)
}

func TestABackupHasARowOfAReopenedDay(t *testing.T) {
	play(t, func(s *story) {
		day := s.saveOnAReopenedDay()
		s.True(hasDay(s.backUpAcross(s.a, func() {}), day))
	}, nodes(9), oneControl, patientControl)
}

func TestABackupThatHearsLateOfALongerRetentionReachesBack(t *testing.T) {
	play(t, func(s *story) {
		var day extent.Day
		made := s.backUpAcross(s.a, func() { day = s.saveOnAReopenedDay() })
		s.True(hasDay(made, day))
	}, nodes(9), oneControl, patientControl)
}

func TestABackupRecordsThePoliciesThatTheMembersHave(t *testing.T) {
	playTenants(t, func(s *story) {
		deaf := s.outsiders()[0]
		s.deafen(deaf)
		s.NoError(s.DeleteTenant(hide))
		cuts := []place.Cut{{Tenant: sim.Doomed, Before: math.MaxInt64}, {Tenant: rows.AnnexOf(sim.Doomed), Before: math.MaxInt64}}
		s.Equal(cuts, s.backUpAcross(deaf, func() {}).Cuts)
		s.Empty(s.backUpAcross(deaf, func() { s.NoError(s.DeleteTenant(undo)) }).Cuts)
	}, nodes(4), patientControl)
}

func TestABackupIsDatedByTheClustersTime(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		at := s.NewPlace()
		at.Runtime = slowClock{at.Runtime}
		s.WithinDuration(s.World.Now(), s.backUp(s.a, at, place.Whole).Began, time.Minute)
	})
}

type slowClock struct{ sched.Runtime }

func (c slowClock) Now() time.Time { return c.Runtime.Now().Add(-60 * oneDay) }

func TestARestoreThroughANodeWithOldShelvesReachesThePresentKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		at := s.NewPlace()
		via := s.handOverAndLoseUnheard(func() { s.backUp(s.a, at, place.Whole) })
		s.Positive(s.restore(via, at))
		s.requireHolders(s.x, s.y, s.z)
	}, nodes(7), patientControl)
}

func TestASalvageThroughANodeWithOldShelvesReachesThePresentKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		image := images(s.a)[s.a]
		via := s.handOverAndLoseUnheard(func() {})
		report, err := s.Salvage(via, image)
		s.ErrorContains(err, "the cluster has the disk's rows, but its doubts were not settled") // that needs control
		s.Positive(report.Bytes)
		s.requireHolders(s.x, s.y, s.z)
	}, nodes(7), patientControl)
}

// handOverAndLoseUnheard moves the closed days from a, b and c to x, y and z, which lose them. It returns a node that
// has not heard of the move. before runs while the first three have the rows.
func (s *shelved) handOverAndLoseUnheard(before func()) (via *sim.Host) {
	s.shelve(s.a, s.b, s.c)
	s.Await("a, b and c alone have the rows", func() bool { return len(s.shelf().Former) == 0 })
	before()
	via = s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return !s.seated(h) && h != s.x && h != s.y && h != s.z })]
	s.Sleep(10 * time.Second)
	s.keepFromControl(via)
	s.handOver()
	s.loseEveryPart()
	s.starve(s.x, s.y, s.z)
	s.True(via.Node.View.PastDays().Shelves.At(s.Series[0].Key).Keeps(s.a.ID))
	return via
}
