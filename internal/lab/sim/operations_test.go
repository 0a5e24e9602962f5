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
		s.ErrorContains(s.forgetUnforced(s.c, s.a), string(s.b.ID)+" has yet to check its data with its partners")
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

func ready(h *sim.Host) bool { return h.Serving() && h.Node.Unready() == nil }

func TestANodeIsNotReadyUntilItsLostRowsAreBack(t *testing.T) {
	losses := map[string]func(*sim.Host, *simdisk.Disk){
		"empty disk": func(h *sim.Host, _ *simdisk.Disk) { h.Wipe() },
		"old disk":   (*sim.Host).RollBack,
	}
	for name, lose := range losses {
		for sealed, seals := range map[string]setting{"sealed": func(*sim.Settings) {}, "unsealed": noSeals} {
			t.Run(name+", "+sealed, func(t *testing.T) {
				play(t, func(s *story) {
					s.saveParts(1, s.Hosts...)
					old := s.a.Disk.Durable()
					s.saveParts(2, s.Hosts...)
					s.Sleep(10 * time.Second) // for a heartbeat
					lose(s.a, old)
					lift := s.drop(fetches(s.a))
					for range 2 { // a restart does not end the wait
						s.a.AwaitServing()
						s.Sleep(5 * time.Second)
						s.False(ready(s.a))
						s.save(s.a)
						s.whole(s.a)
						s.a.Kill()
					}
					stop := s.StartClients()
					lift()
					s.a.Start()
					s.Await("a is ready", func() bool { return ready(s.a) })
					stop()
					s.Sleep(time.Second)

					s.a.Kill()
					s.cut(s.a, s.b, s.c)
					s.a.AwaitServing()
					s.soon(100*time.Millisecond, "it is ready once it has replayed its log, since the wait is over for later starts too", func() bool { return ready(s.a) })
				}, seals)
			})
		}
	}
}

func TestANodeWhoseSeatsAreKeptForItIsNotReadyUntilItsRowsAreBack(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		s.a.Wipe()
		s.Await("a has a stand-in", func() bool { return !s.seated(s.a) })
		lift := s.drop(fetches(s.a))
		s.a.AwaitServing()
		for range 500 {
			s.False(ready(s.a))
			s.Sleep(20 * time.Millisecond)
		}
		lift()
		s.Await("a is ready", func() bool { return ready(s.a) })
		s.True(holdsAll(s.a, s.b))
	}, nodes(6))
}

func TestANodeIsReadyOnceItsLostRowsAreRestoredElsewhere(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		mate := s.zoneMate(s.a)
		s.drop(fetches(s.a))
		lift := s.drop(fetches(mate))
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return s.seated(mate) })
		s.a.Wipe()
		s.a.AwaitServing()
		s.Sleep(time.Minute)
		s.False(ready(s.a), "though it has nothing left to release")
		lift()
		s.Await("a is ready", func() bool { return ready(s.a) })
		s.True(holdsAll(mate, s.b))
	}, nodes(6))
}

func TestHolesKeepNoNodeUnreadyButSilenceDoes(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.a.Wipe()
		s.b.DeleteParts()
		s.c.DeleteParts()
		s.NoError(s.b.Scrub())
		s.NoError(s.c.Scrub())
		s.c.Kill()
		s.a.AwaitServing()
		s.Sleep(time.Minute)
		s.False(ready(s.a), "c may have the rows")
		s.c.Start()
		s.Await("a is ready", func() bool { return ready(s.a) })
		s.NotEmpty(s.Holes(s.a).Holes)
	}, partsOnly)
}

func TestRotAndMissedWritesLeaveANodeReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.a.PowerCut()
		s.a.Parts()[0].Delete()
		s.save(s.b)
		s.drop(fetches(s.a))
		s.a.AwaitServing()
		s.True(ready(s.a))
		s.Sleep(5 * time.Second)
		s.True(ready(s.a))
		s.False(holdsAll(s.a, s.b))
	}, partsOnly)
}

func TestForgettingAHolderOfAShardInDoubtIsRefused(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.Wipe()
		s.c.Wipe()
		s.a.Kill()
		s.b.AwaitServing()
		s.c.AwaitServing()
		s.a.AwaitServing()
		s.Await("b and c are proven", func() bool { return s.proven(s.b) && s.proven(s.c) })
		s.Sleep(5 * time.Second)
		s.a.Kill()
		s.ErrorContains(s.forgetUnforced(s.b, s.a), "writes that are in doubt")
	}, noSeals)
}
