package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
)

func TestThereIsNoHoleWhileAJoinerHasTheRows(t *testing.T) {
	play(t, func(s *story) {
		members, joiner, key := []*sim.Host{s.a, s.b, s.c}, s.zoneMate(s.a), s.Series[0].Key
		s.save(s.a)
		s.delay(500*time.Millisecond, calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the members know of the move", func() bool {
			return !slices.ContainsFunc(members, func(h *sim.Host) bool { return h.Node.View.Table().At(key).Move == nil })
		})
		s.Sleep(100 * time.Millisecond) // for the joiner to catch up

		// They hear nothing of its end, but still supply the joiner.
		for _, h := range members {
			s.keepFromControl(h)
		}
		s.drop(func(p simnet.Packet) bool {
			fetching := slices.Contains([]string{"repair.offer", "repair.blocks", "repair.writes"}, p.Method)
			stale := func(addr string) bool { return addr == s.a.Addr || addr == s.b.Addr || addr == s.c.Addr }
			return stale(p.From) != stale(p.To) && !fetching && !strings.HasPrefix(p.Method, "control.")
		})
		s.Await("the joiner is seated", func() bool { return joiner.Node.View.Table().At(key).Member(joiner.ID) != nil })
		s.NoError(joiner.Do(func(ctx context.Context, n *node.Node) error { // as repair does, unless its next survey fails first
			rows := s.b.Node.Store.Held(extent.All, extent.MinDay, extent.MaxDay)[0]
			return n.Fetcher.CopyLogged(ctx, []fetch.Want{{Day: rows.Day, Extent: rows.Extent, Within: extent.All, Holders: []quorum.NodeID{s.b.ID}}})
		}))
		for _, h := range members {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second) // for the logs to go
		for _, h := range members {
			h.DeleteParts()
		}
		for _, h := range members {
			s.NoError(h.Scrub())
		}
		s.NoError(s.b.Do(func(ctx context.Context, n *node.Node) error {
			s.NotNil(n.View.Table().At(key).Move)
			s.Empty(n.Store.Held(extent.All, extent.MinDay, extent.MaxDay))
			s.Sleep(time.Second)
			s.Zero(n.Repairer.CountHoles(ctx))
			return nil
		}))
		s.unaided()
	}, nodes(6), partsOnly)
}

func TestRule12AnUndecidedWriteWhoseRowsDoNotComeIsWaitedOut(t *testing.T) {
	play(t, func(s *story) {
		s.drop(fetches(s.b))
		s.drop(fetches(s.c))
		s.cutOffThenWiped(func() { s.awaitProven(s.b) })
		s.noHole()
	}, noSeals)
}

func TestVerifyPassesOverPickedRowsOfALostWrite(t *testing.T) {
	playPickedAndLost(t, func(s *story) { s.saveHours(0, 20) }, func(*story) {})
}

func TestVerifyPassesOverPickedRowsOfADisownedWrite(t *testing.T) {
	playPickedAndLost(t, func(s *story) {
		defer s.drop(func(p simnet.Packet) bool {
			return p.Method == "ingest.forward" || p.Method == "ingest.replicate" && p.Reply
		})()
		s.Error(s.Write(s.a, s.hours(0, 20)))
		s.Sleep(5 * time.Second) // for a to abandon it
	}, func(s *story) {
		s.Empty(s.Holes(s.a).Accepted)
		s.Sleep(time.Minute)
		for _, h := range s.Hosts {
			s.catchUp(h)
		}
		s.Converge()
	})
}

func playPickedAndLost(t *testing.T, writeLong, afterwards func(*story)) {
	t.Helper()
	play(t, func(s *story) {
		// Only a and c have a long write. Only a and b have a short one within it, which c picks out of a's merged part.
		s.b.Kill()
		writeLong(s)
		s.NoError(s.c.Flush())
		long := s.c.Parts()
		s.drop(fetches(s.b))
		s.b.AwaitServing()
		s.c.Kill()
		s.saveHours(10, 11)
		s.NoError(s.a.Flush())
		s.NoError(s.b.Flush())
		s.compact(s.a)
		s.cut(s.c, s.b)
		s.awaitHealed()

		// The long write is lost, but for its rows in the picked part.
		s.a.Wipe()
		for _, p := range long {
			p.Delete()
		}
		s.NoError(s.c.Scrub())
		s.heal()
		s.Converge()
		afterwards(s)
		for _, problem := range s.Verify(s.b).Problems {
			s.NotEqual(verify.Mismatch, problem.Kind, "verify reports a mismatch on an honest replica")
		}
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 3 })
}

// In the stories below, it is the simulator that checks the answers against the disks.

// lastCopyOnA leaves a saved write on a alone, with all three proven.
func (s *story) lastCopyOnA() {
	s.drop(fetches(s.b))
	s.drop(fetches(s.c))
	s.saveOnTwo()
	s.Sleep(5 * time.Second) // for the link to c to stop
	s.Net.Heal()
	s.b.Wipe()
	s.awaitProven(s.b)
}

func TestForgetIsCheckedAgainstTheDisks(t *testing.T) {
	play(t, func(s *story) {
		s.lastCopyOnA()
		s.a.Kill()
		s.MayForget(s.b, s.a)
		s.unaided()
		s.a.Kill()
		s.True(s.MayForget(s.b, s.a))
	})
}

func TestHolesAreCheckedAgainstTheDisks(t *testing.T) {
	play(t, func(s *story) {
		s.lastCopyOnA()
		s.a.Kill()
		s.Holes(s.b)
		s.a.Wipe()
		s.awaitProven(s.a)
		s.Sleep(time.Second)
		s.Holes(s.b) // while b still waits for the rows that it has asked for
		s.heal()
		s.Sleep(time.Minute)
		s.Empty(s.Holes(s.b).Unsettled)
	})
}
