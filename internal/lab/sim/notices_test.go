package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// purgeHeardBy has a day of rows become due for purging while only some hosts are in touch with control.
func (s *story) purgeHeardBy(deaf ...*sim.Host) (day extent.Day, lift func()) {
	day = s.saveAged(80 * oneDay)
	s.retain(30 * oneDay)
	var lifts []func()
	for _, h := range deaf {
		lifts = append(lifts, s.keepFromControl(h))
	}
	s.Sleep(2 * time.Minute)
	return day, func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

func purgeInAMinute(s *sim.Settings) { s.PurgeAfter = time.Minute }

// rebuildWithoutA gives a longer retention to an empty control, which a does not reach.
func (s *story) rebuildWithoutA(lift func()) {
	s.a.Stop()
	s.Control.Wipe()
	s.Retention = 90 * oneDay
	s.Control.Start()
	lift()
	s.awaitRebuilt(s.b)
	s.awaitRebuilt(s.c)
	s.Sleep(20 * time.Second)
}

func TestANodeThatAloneHearsOfAPurgeDeletesNothing(t *testing.T) {
	play(t, func(s *story) {
		old, lift := s.purgeHeardBy(s.b, s.c)
		s.rebuildWithoutA(lift)
		s.a.AwaitServing()
		s.unaided()

		s.cut(s.c, s.a, s.b)
		s.NoError(s.Write(s.a, s.NewRows(time.UnixMilli(old.Start()), s.Series...)))
		s.True(holdsAll(s.a, s.b))

	}, oneControl, purgeInAMinute)
}

func TestAnOverruledNoticeHidesNothingAfterTheNextRebuild(t *testing.T) {
	play(t, func(s *story) {
		old, lift := s.purgeHeardBy(s.b, s.c)
		s.rebuildWithoutA(lift)
		s.Control.Wipe()
		s.a.Start()
		s.Control.Start()
		s.awaitRebuilt(s.a)
		s.Sleep(20 * time.Second)
		s.Equal(len(s.Series), s.visible(old))
	}, oneControl, purgeInAMinute)
}

// c has been away for so long that it does not even know the day to be hidden.
func TestOneWitnessOfAPurgeKeepsItsDayClosed(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(80 * oneDay)
		lift := s.keepFromControl(s.c)
		s.retain(30 * oneDay)
		s.Await("the day is purged", func() bool { return s.b.Node.Store.PurgeLine() > old })
		s.Purged = old + 1
		s.rebuildWithoutA(lift)
		s.Equal(old+1, *s.Status(s.b).Horizon)
		s.a.AwaitServing()
	}, oneControl, hastyPurge)
}

func TestFullDisksDoNotHoldUpAPurge(t *testing.T) {
	play(t, func(s *story) {
		old := s.saveAged(80 * oneDay)
		for _, h := range s.Hosts {
			h.Disk.SetFaults(simdisk.Faults{Capacity: 1})
		}
		s.retain(30 * oneDay)
		s.Await("the day is purged", func() bool { return s.a.Node.Store.PurgeLine() > old })
		for _, h := range s.Hosts {
			h.Disk.SetFaults(s.Disk)
		}
	}, oneControl, hastyPurge)
}

func TestANodeThatIsCutOffFromControlFollowsALongerRetention(t *testing.T) {
	play(t, func(s *story) {
		s.keepFromControl(s.a)
		s.retain(oneYear)
		at := s.World.Now().Add(-200 * oneDay)
		s.NoError(s.Write(s.b, s.NewRows(at, s.Series...)))
		s.Sleep(10 * time.Second)
		s.Equal(len(s.Series), s.visible(extent.DayOf(at.UnixMilli())))
		s.Equal(s.b.Node.View.Horizon(), s.a.Node.View.Horizon(), "it takes writes of that day too")

		// A peer's word hides nothing.
		s.retain(90 * oneDay)
		s.Sleep(15 * time.Second)
		s.Equal(s.b.Node.View.Horizon(), s.a.Node.View.Horizon())
		before := s.a.Node.View.Horizon()
		s.retain(oneDay)
		s.Sleep(15 * time.Second)
		s.Equal(before, s.a.Node.View.Horizon())
	}, oneControl)
}

// Only a control that is put back to an old copy of its data can open a day that a node has purged.
func TestANodeSavesNoWriteToADayThatItHasPurged(t *testing.T) {
	play(t, func(s *story) {
		at := s.World.Now().Add(-80 * oneDay)
		day := extent.DayOf(at.UnixMilli())
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error { return n.Store.Expire(ctx, day+1) }))
		s.cut(s.c, s.a, s.b)
		s.Error(s.Write(s.a, s.NewRows(at, s.Series...)))
		s.retain(30 * oneDay)
		s.Sleep(time.Minute)
	}, oneControl, hastyPurge)
}
