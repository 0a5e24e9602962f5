package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// In these stories c is away, and its stand-in keeps writes only in its log.

func lateFlushes(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour }

func parkedRows(h *sim.Host) int64 { return h.Node.Store.Stats().ParkedRows }

// seatStandIn returns c's stand-in, once that has parked a write.
func (s *story) seatStandIn() *sim.Host {
	s.save(s.a)
	s.c.Isolate()
	s.Await("c has its stand-ins", func() bool { return !s.seated(s.c) && s.Status(s.a).Moves == 0 })
	standIn := s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return h != s.a && h != s.b && s.seated(h) })]
	s.Sleep(2 * time.Second)
	s.save(s.a)
	s.Sleep(time.Second)
	s.Positive(parkedRows(standIn))
	return standIn
}

// saveWithoutB leaves a write on a and on the stand-in alone.
func (s *story) saveWithoutB() {
	s.drop(fetches(s.b))
	s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && calls(s.a, "ingest.replicate")(p) })
	s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
	s.False(holdsAll(s.b, s.a))
}

func TestQueriesLeaveAStandInsWritesParked(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		before := parkedRows(standIn)
		s.whole(s.a, s.b, standIn)
		s.Sleep(time.Minute)
		s.Equal(before, parkedRows(standIn))
	}, nodes(4), lateFlushes)
}

func TestParkedWritesAreReadWhenASecondMemberFails(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		s.saveWithoutB()
		s.a.Kill()
		s.whole(s.b, standIn)
		s.a.AwaitServing()
	}, nodes(4), lateFlushes)
}

func TestAStandInReplaysUnaskedWhenASecondMemberFails(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		s.a.Kill()
		s.soon(10*time.Second, "the stand-in has replayed its log", func() bool { return replayed(standIn) })
		s.a.AwaitServing()
	}, nodes(4), lateFlushes)
}

func TestAParkedWriteThatIsTheLastCopyOutlivesAPowerCut(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		s.saveWithoutB()
		s.Sleep(time.Second)
		standIn.PowerCut()
		s.a.Wipe()
		standIn.AwaitServing()
		s.a.AwaitServing()
		s.unaided()
	}, nodes(4), lateFlushes, partsOnly)
}

func TestAStandInThatKeepsItsSeatReplays(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		s.c.Destroy()
		s.Forget(s.c.ID)
		s.Await("the seat is its own", func() bool { return s.Status(s.a).StandIns == 0 })
		s.True(s.seated(standIn))
		s.soon(5*time.Second, "it has replayed its log", func() bool { return replayed(standIn) })
	}, nodes(4), lateFlushes)
}

func TestAFormerStandInNeitherReplaysNorFlushes(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		heads := len(standIn.Node.Store.Heads())
		s.heal()
		s.Await("the stand-in has released its copy", func() bool {
			s.LessOrEqual(len(standIn.Node.Store.Heads()), heads)
			return parkedRows(standIn) == 0
		})
		s.Converge()
		s.Empty(standIn.Node.Store.Parts())
	}, nodes(4), lateFlushes)
}

func TestADeletedTenantLeavesAStandInsLog(t *testing.T) {
	playTenants(t, func(s *story) {
		standIn := s.seatStandIn()
		named := func() bool {
			return slices.ContainsFunc(segmentsOf(standIn), func(name string) bool {
				return bytes.Contains(standIn.Disk.Bytes(sim.DataDir, name), []byte(sim.Doomed))
			})
		}
		s.True(named())
		s.NoError(s.DeleteTenant(deleteNow))
		s.soon(time.Minute, "its rows are gone", func() bool { return !named() && !slices.Contains(s.doomedHolders(), standIn.Addr) })
	}, nodes(4), lateFlushes)
}

// A start replays what was parked, so the stand-in then has heads.
func TestARestartedStandInDoesNotIndexItsHeads(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series...)))
		s.Sleep(time.Second)
		standIn.Kill()
		standIn.AwaitServing()
		s.Sleep(3 * time.Second)
		s.Positive(s.Status(s.a).StandIns)
		s.NotEmpty(standIn.Node.Store.Heads())
		s.EqualValues(len(s.Series), s.a.Node.IndexedSeries(), "a member indexes the same series")
		s.Zero(standIn.Node.IndexedSeries())
		s.lookUpEach(standIn)
	}, nodes(4), lateFlushes, func(s *sim.Settings) { s.Tenants, s.SeriesPerTenant = 1, 100 })
}

func TestARoutersOwnStallIsNotTakenForItsMembersSilence(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Isolate()
		lift := s.delay(time.Minute, calls(s.a, "query."))
		asked := s.Go(func() {
			s.NoError(s.Count(s.a, query.Request{Tenant: s.Series[0].Tenant, MaxTime: s.World.Now().UnixMilli(), NoCache: true}))
		})
		s.Sleep(500 * time.Millisecond)
		s.a.Process.Pause()
		lift()
		s.Sleep(5 * time.Second)
		s.a.Process.Resume()
		asked()
	})
}

func TestASurvivorThatAnswersOnlyAfterSecondsFailsNoQuery(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Isolate()
		s.delay(3500*time.Millisecond, func(p simnet.Packet) bool { return p.To == s.b.Addr && calls(s.a, "query.")(p) })
		writes := s.Go(func() {
			for range 10 {
				s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
				s.Sleep(time.Second)
			}
		})
		s.NoError(s.Count(s.a, query.Request{Tenant: s.Series[0].Tenant, MaxTime: s.World.Now().UnixMilli(), NoCache: true}))
		writes()
	})
}
