package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// These stories operate the cluster in the obvious way, at a bad moment.

// throttle slows bulk copying so much that a story never sees it end, and returns what restores the rate.
func (s *story) throttle() (lift func()) {
	set := func(rate int64) {
		s.NoError(s.Operate(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.Throttle(ctx, rate)
			return err
		}))
	}
	set(1)
	s.Sleep(5 * time.Second) // for a heartbeat
	return func() { set(0) }
}

// zoneMate returns the other node of a host's zone, in a cluster of six.
func (s *story) zoneMate(h *sim.Host) *sim.Host {
	for i, other := range s.Hosts {
		if other == h {
			return s.Hosts[(i+3)%6]
		}
	}
	return nil
}

// heldToday returns the writes of the present day that a host holds.
func (s *story) heldToday(h *sim.Host) (held extent.Extent) {
	today := extent.DayOf(s.World.Now().UnixMilli())
	for _, cell := range h.Node.Store.Cells(extent.All, today, today) {
		held = cell.Held
	}
	return held
}

func TestWritesDuringAThrottledMoveAreFetchedAtOnce(t *testing.T) {
	play(t, func(s *story) {
		for days := range 20 {
			s.NoError(s.Write(s.b, s.NewRows(s.World.Now().AddDate(0, 0, -1-days), s.Series...)))
		}
		joiner := s.zoneMate(s.a)
		lift := s.throttle()
		s.drop(fetches(s.a)) // a move is over before the leaver looks for what it missed
		// The move stands still twice: before the joiner inherits, and before it is seated.
		inherit, seat := s.drop(calls(joiner, "repair.survey")), s.drop(calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the move has begun", func() bool { return s.Table().At(s.Series[0].Key).Move != nil })
		s.Sleep(100 * time.Millisecond)
		s.save(s.b)
		inherit()
		s.Await("the joiner has inherited", func() bool {
			return len(joiner.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)) > 20
		})
		s.save(s.c)
		seat()
		s.Await("the joiner is seated", func() bool { return s.seated(joiner) })
		s.Sleep(5 * time.Second)
		s.Equal(s.heldToday(s.b), s.heldToday(joiner))
		s.False(holdsAll(joiner, s.b), "history is still throttled")

		lift()
		joiner.Stop()
		joiner.AwaitServing()
		s.unaided()
	}, nodes(6), func(s *sim.Settings) { s.Policy.MoveTimeout = time.Minute })
}

func TestADrainWaitsWhileTheOtherNodeOfItsZoneRestarts(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		mate := s.zoneMate(s.a)
		mate.Stop()
		s.Sleep(2 * time.Second)
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(8 * time.Second)
		s.True(s.seated(s.a))
		mate.AwaitServing()
		s.Await("the drain goes on", func() bool { return s.seated(mate) })
		s.unaided()
	}, nodes(6))
}

// forgetUnforced forgets a node as an operator would first try to, once control has missed it.
func (s *story) forgetUnforced(via, h *sim.Host) error {
	s.Sleep(10 * time.Second)
	return via.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Forget(ctx, h.ID, false)
		return err
	})
}

func TestForgettingANodeWhosePeersAreDownIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		via := s.outsiders()[0]
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			h.Kill()
		}
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.ErrorContains(s.forgetUnforced(via, h), "it may have the last copy of any row")
		}
		s.unaided()
	}, nodes(6))
}

func TestForgettingTheNodeThatAnUnprovenMemberNeedsIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Kill()
		s.b.PowerCut()
		s.b.AwaitServing()
		s.ErrorContains(s.forgetUnforced(s.c, s.a), string(s.b.ID)+" is not proven")
		s.unaided()
	})
}

func TestForgettingTheLastCopyIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.a.Kill()
		s.b.DeleteParts()
		s.c.DeleteParts()
		s.NoError(s.b.Scrub())
		s.NoError(s.c.Scrub())
		s.ErrorContains(s.forgetUnforced(s.b, s.a), "writes that no running node holds")
		s.Sleep(time.Minute)
		s.False(s.seated(s.a))
		s.ErrorContains(s.forgetUnforced(s.b, s.a), "writes that no running node holds", "a former holder counts too")
		s.unaided()
	}, nodes(6), partsOnly)
}

func TestForgettingOneDeadNodeNeedsNoForce(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		stop := s.StartClients()
		s.a.Destroy()
		s.NoError(s.forgetUnforced(s.b, s.a))
		stop()
		s.unaided()
	}, nodes(6))
}
