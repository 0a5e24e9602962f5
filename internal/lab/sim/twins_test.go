package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// In these stories a node is given a new machine while its old one, the twin, runs on.

// replace cuts a host's machine off and starts its node on a new one.
func (s *story) replace(h *sim.Host) (twin *sim.Host) {
	h.Isolate()
	twin = h.Replace()
	twin.Process.Resume()
	return twin
}

// link lets a host talk to the processes at some addresses.
func (s *story) link(h *sim.Host, addrs ...string) {
	for _, addr := range addrs {
		s.Net.Mend(h.Addr, addr)
		s.Net.Mend(addr, h.Addr)
	}
}

// keepFromControl drops every message between control and a host.
func (s *story) keepFromControl(h *sim.Host) (lift func()) {
	addr := h.Addr
	return s.drop(func(p simnet.Packet) bool {
		return (p.From == addr || p.To == addr) && strings.HasPrefix(p.Method, "control.")
	})
}

// muteOnceTestified drops the calls to control that follow a host's testimony.
func (s *story) muteOnceTestified(h *sim.Host) (lift func()) {
	testified, testimony, call := false, calls(h, "control.testify"), calls(h, "control.")
	return s.drop(func(p simnet.Packet) bool {
		testified = testified || testimony(p)
		return testified && call(p) && !testimony(p)
	})
}

func (s *story) loseControl() {
	s.Control.Wipe()
	s.Control.Start()
}

func (s *story) awaitRebuilt(h *sim.Host) {
	const rebuiltAbove = 1_000_000
	s.Await(h.Addr+" has heard of the rebuild", func() bool {
		return h.Serving() && h.Node.View.Ready() && h.Node.View.Table().At(s.Series[0].Key).Epoch > rebuiltAbove
	})
}

// unheardReplacement has control seat a new machine for b, and lose its data before a or c hears of that.
// It returns b's twin, which is in touch with everyone but b.
func (s *story) unheardReplacement() (twin *sim.Host) {
	s.save(s.a)
	lifts := []func(){s.keepFromControl(s.a), s.keepFromControl(s.c)}
	twin = s.replace(s.b)
	s.cut(s.b, s.a, s.c, twin)
	s.b.AwaitServing()
	s.keepFromControl(s.b)
	s.loseControl()
	for _, lift := range lifts {
		lift()
	}
	s.link(twin, s.a.Addr, s.c.Addr)
	for _, m := range s.Control.Members {
		s.link(twin, m.Addr)
	}
	return twin
}

func TestRule8ARebuildSeatsOneStartOfEachNode(t *testing.T) {
	play(t, func(s *story) {
		twin := s.unheardReplacement()
		s.awaitRebuilt(twin)

		// The new machine learns of the rebuild from its peers. Were it to sit, it and a would save what the twin and c never hear of.
		s.link(s.b, s.a.Addr, s.c.Addr)
		s.Sleep(5 * time.Second)
		s.cut(s.c, s.a, s.b)
		s.cut(twin, s.a)
		err := s.Write(s.b, s.Scrape())
		s.CheckVouchers()
		s.Error(err)
		twin.Scrap()
		s.unaided()
	})
}

func TestRule8AWitnessIsBoundByItsTestimony(t *testing.T) {
	play(t, func(s *story) {
		twin := s.unheardReplacement()
		lift := s.keepFromControl(twin) // so that the rebuild waits
		s.Sleep(9 * time.Second)
		lifts := []func(){lift, s.keepFromControl(s.a), s.keepFromControl(s.c)}

		// Both have testified. Only now do they meet the new machine.
		s.cut(twin, s.a, s.c)
		s.link(s.b, s.a.Addr, s.c.Addr)
		s.Sleep(5 * time.Second)
		s.cut(s.c, s.a, s.b)
		err := s.Write(s.b, s.Scrape())
		s.Sleep(10 * time.Second)
		for _, lift := range lifts {
			lift()
		}
		s.awaitRebuilt(twin)
		s.awaitRebuilt(s.c)
		s.CheckVouchers()
		s.Error(err)
		twin.Scrap()
		s.unaided()
	})
}

func TestRule8PeersStoreTheFenceBeforeTheyAnswer(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Disk.SetFaults(simdisk.Faults{WriteError: 1})
		twin := s.replace(s.b)
		s.b.AwaitServing()
		s.Sleep(2 * time.Second)
		// After a crash c would testify to the old record, along with the twin.
		s.False(s.proven(s.b))
		s.c.Disk.SetFaults(s.Disk)
		twin.Scrap()
		s.unaided()
	})
}

func TestRule13TwoTwinsAreTheOnlyQuorum(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Converge()
		twins := []*sim.Host{s.replace(s.a), s.replace(s.b)}
		s.link(twins[0], twins[1].Addr)
		for _, twin := range twins {
			s.cut(twin, s.a, s.b)
		}
		s.a.AwaitServing()
		s.b.AwaitServing()
		s.Await("both are proven", func() bool { return s.proven(s.a) && s.proven(s.b) })

		// Nothing tells the twins from two members that are merely cut off, so they must go on.
		err := s.Write(s.c, s.Scrape())
		s.CheckVouchers()
		s.Error(err)
		s.Sleep(time.Hour)
		s.save(twins[0])
		s.whole(twins...)
		s.refused(s.Hosts...)
		s.True(s.Holes(s.c).Doubts[0].Halts)
		for _, twin := range twins {
			twin.Scrap()
		}
	})
}

func TestRule9ControlAndTwoMembersLostAreADoubt(t *testing.T) {
	for name, controlFirst := range map[string]bool{"control first": true, "control last": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.saveOnTwo()
				s.a.Wipe()
				s.b.Wipe()
				if !controlFirst {
					// Only a and the lost control know of a's mark.
					lift := s.keepFromControl(s.c)
					s.a.AwaitServing()
					s.Sleep(time.Second)
					s.Control.Wipe()
					lift()
				}
				s.loseControl()
				s.Sleep(time.Second)
				s.heal()
				s.b.Start()
				s.Await("both are proven", func() bool {
					s.a.Start()
					return s.proven(s.a) && s.proven(s.b)
				})
				s.refused(s.Hosts...)
				s.Equal(controlFirst, s.Holes(s.c).Doubts[0].Halts, "only a record with one witness may have moved elsewhere")
			}, noSeals)
		})
	}
}

func TestARebuildGoesOnOnceTheMissingAreForgotten(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.saveOnTwo()
		s.a.Destroy()
		s.b.Destroy()
		s.loseControl()
		s.AddHost()
		s.AddHost()
		s.Sleep(time.Minute)
		s.ElementsMatch([]quorum.NodeID{s.a.ID, s.b.ID}, s.Status(s.c).Control.Absent)
		s.refused(s.c)

		s.Forget(s.a.ID)
		s.Forget(s.b.ID)
		s.Await("the loss is a doubt", func() bool { return len(s.Holes(s.c).Doubts) > 0 })
		s.refused(s.c)
	})
}

// Nodes poll a rebuilding control at long pauses. The first to hear that it is done must not leave the others refusing writes.
func TestWritesGoOnAsARebuildEnds(t *testing.T) {
	play(t, func(s *story) {
		for range 10 {
			founded := s.Table()[0].Epoch
			s.Control.Wipe()
			s.Sleep(5 * time.Second)
			s.Control.Start()
			s.Await("one node has heard", func() bool { return s.Table()[0].Epoch > founded })
			heard := s.World.Elapsed()
			for _, h := range s.Hosts {
				s.save(h)
			}
			s.Less(s.World.Elapsed()-heard, 250*time.Millisecond)
			s.Sleep(time.Second)
		}
	})
}

func TestANodeThatMissedOneRebuildOutlivesTheNext(t *testing.T) {
	play(t, func(s *story) {
		process, lift := s.c.Process, s.keepFromControl(s.c)
		s.loseControl()
		s.awaitRebuilt(s.a)
		s.loseControl()
		lift()
		s.awaitRebuilt(s.c)
		s.Same(process, s.c.Process)
		s.unaided()
	})
}

// The two that are left never heard that the move was finished, and see only one of their three members go.
func TestRule9ARecordWithOneWitnessIsADoubt(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.delay(time.Second, calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(500 * time.Millisecond)
		s.a.Isolate()
		s.c.Isolate()
		s.Await("the joiner is seated", func() bool { return s.proven(joiner) })
		s.save(joiner)

		s.b.Wipe()
		joiner.Wipe()
		s.loseControl()
		s.heal()
		s.b.Start()
		joiner.Start()
		s.awaitRebuilt(s.a)
		s.awaitRebuilt(s.c)
		s.refused(s.a, s.c)
	}, nodes(4))
}

// A clean stop's farewell may be what finds control empty. The node testifies to what it knows by then.
func TestAStoppingNodeIsAWitness(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.Kill()
		s.Control.Wipe()
		s.Sleep(5 * time.Second)
		s.Control.Start()
		s.Sleep(10 * time.Millisecond)
		s.a.Stop()
		s.awaitRebuilt(s.c)
		s.unaided()
	})
}

// A witness that has not heard the rebuild end cannot use its shards, even those that it has left.
func TestAClusterWithABoundWitnessHasNotConverged(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.NoError(s.Drain(s.a.ID, false))
		s.drop(calls(s.a, "repair.")) // so that it stays a former holder
		s.Await("a has left the shard", func() bool {
			return !slices.ContainsFunc(s.a.Node.View.Mine(), func(r *quorum.Record) bool { return r.Member(s.a.ID) != nil })
		})
		testified, testimony, beat := false, calls(s.a, "control.testify"), calls(s.a, "control.beat")
		lift := s.drop(func(p simnet.Packet) bool {
			testified = testified || testimony(p)
			return testified && beat(p)
		})
		s.loseControl()
		s.awaitRebuilt(s.b)
		s.NoError(s.Drain(s.a.ID, false)) // a rebuild forgets a drain, and a's zone would count again
		s.Sleep(2 * time.Second)
		s.Error(s.Write(s.a, s.Scrape()))
		status := s.Status(s.b)
		s.False(status.Converged)
		s.Equal([]string{"control has yet to tell " + string(s.a.ID) + " that its rebuild is over"}, status.Reasons)

		lift()
		s.Converge()
		s.save(s.a)
	}, nodes(4))
}

// Two rebuilds from the same testimony give out the same counts. Only b's new machine hears of the first,
// and the second puts b back at its old address. Control must not take the new machine for the start it expects.
func TestAStartThatALostRebuildSeatedRegistersAgain(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Converge()
		s.replace(s.b).Scrap()
		s.cut(s.b, s.a, s.c)
		s.loseARebuildThatOnlyBHeardOf()
		s.awaitRebuilt(s.a)
		s.awaitRebuilt(s.c)
		s.unaided()
	})
}

// Status can be converged at once, and an operator's next command may have any node call the one that moved.
func TestEveryNodeSoonHearsOfANewAddress(t *testing.T) {
	play(t, func(s *story) {
		s.Converge()
		s.replace(s.b).Scrap()
		s.b.AwaitServing()
		s.Sleep(300 * time.Millisecond)
		for _, h := range s.Hosts {
			at := slices.IndexFunc(h.Node.View.Nodes(), func(n quorum.Node) bool { return n.ID == s.b.ID })
			s.Equal(s.b.Addr, h.Node.View.Nodes()[at].Addr, h)
		}
	}, nodes(9))
}
