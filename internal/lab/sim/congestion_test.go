package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// A fleet that is short of CPU must not make more work of that. The simulator has no limit on CPU, so these stories make every message late, and count.

func (s *story) congest() {
	s.delay(60*time.Millisecond, func(simnet.Packet) bool { return true })
	s.writeThroughAll(time.Minute)
}

// writeThroughAll has every node write, and find its routes out of date, for some time.
func (s *story) writeThroughAll(span time.Duration) {
	for end := s.World.Now().Add(span); s.World.Now().Before(end); {
		for _, h := range s.Hosts {
			s.save(h)
			for _, other := range s.Hosts {
				other.Node.View.Refresh()
			}
		}
	}
}

func TestACongestedFleetProbesAndReadsRoutesSeldom(t *testing.T) {
	play(t, func(s *story) {
		const seconds = 30
		s.congest()
		pings, lookups := s.countTraffic("vitals.ping"), s.countTraffic("control.lookup")
		s.writeThroughAll(seconds * time.Second)
		s.Less(pings.calls, 2*seconds*len(s.Hosts))
		s.Less(lookups.calls, seconds*len(s.Hosts)/2)
	}, manyShards, nodes(9))
}

func TestANodeThatReturnsToACongestedFleetDoesNotConnectToAll(t *testing.T) {
	play(t, func(s *story) {
		s.congest()
		s.c.Isolate()
		s.Await("it finds itself cut off", s.c.Node.Vitals.CutOff)
		s.Sleep(2 * time.Second)
		// A greeting is a ping in one lane and then in another. Other pings are a tick apart.
		pinged, greeted := map[string]time.Time{}, 0
		s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if calls(s.c, "vitals.ping")(p) {
				if s.World.Now().Sub(pinged[p.To]) < time.Second/2 {
					greeted++
				}
				pinged[p.To] = s.World.Now()
			}
			return 0, false
		})
		s.Net.Heal()
		s.Await("it is ready", func() bool { return s.c.Node.Unready() == nil })
		s.Zero(greeted)
	}, manyShards)
}

func TestAZonesSeatsMoveNoFasterThanMovesFinish(t *testing.T) {
	play(t, func(s *story) {
		count := func(is func(*quorum.Record) bool) int {
			return len(slices.DeleteFunc(slices.Clone(s.Table()), func(r *quorum.Record) bool { return !is(r) }))
		}
		// mostMoves waits until so many shards have stand-ins, and returns the most moves that were under way.
		mostMoves := func(standIns int) (most int) {
			s.Await("the seats have moved", func() bool {
				most = max(most, count(func(r *quorum.Record) bool { return r.Move != nil }))
				return standIns == count(func(r *quorum.Record) bool {
					return slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.For != "" })
				})
			})
			return most
		}
		s.save(s.a)
		s.delay(2*time.Second, func(p simnet.Packet) bool { return p.Method == "control.propose" && !p.Reply })
		shards := len(s.Table())
		s.cutZone(s.c)
		s.Less(mostMoves(shards), shards*3/4)
		s.Net.Heal()
		s.Less(mostMoves(0), shards*3/4)
	}, manyShards, func(s *sim.Settings) { s.Policy.ShardsPerNode, s.Policy.JoinAbove = 24, 24 })
}

func TestManySilentPartnersAreSurveyedSeldom(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		var surveys int
		s.drop(func(p simnet.Packet) bool {
			if calls(s.c, "repair.survey")(p) {
				surveys++
			}
			return p.From == s.c.Addr || p.To == s.c.Addr
		})
		s.Await("it surveys them", func() bool { return surveys > 0 })
		s.Sleep(20 * time.Second)
		s.Less(surveys, 97, "retries that begin at once make about 110")
	}, nodes(24), func(s *sim.Settings) { s.Policy.ShardsPerNode, s.Tuning.SyncInterval = 6, 10*time.Second })
}

func TestPollingStatusLeavesACongestedFleetHalfItsTime(t *testing.T) {
	play(t, func(s *story) {
		const each, polls = 3 * time.Second, 5
		s.congest()
		s.delay(each, calls(s.a, "admin.report"))
		began := s.World.Now()
		for range polls {
			s.Status(s.a)
		}
		s.GreaterOrEqual(s.World.Now().Sub(began), (2*polls-1)*each)
	})
}
