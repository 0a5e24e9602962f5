package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// Each story here leads up to the short answer that one of the rules of who may
// vouch prevents. Package planted checks that it does, by taking the rule out.

// saveOnTwo saves rows on a and b, and leaves c unable to hear of them from either.
func (s *story) saveOnTwo() {
	s.cut(s.c, s.a, s.b)
	s.save(s.a)
}

// leaveOutA cuts a off, and lets b and c talk.
func (s *story) leaveOutA() {
	s.Net.Heal()
	s.a.Isolate()
}

func TestRule1And3AnOldDiskWaitsForBothPeers(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		image := s.b.Disk.Durable()
		s.saveOnTwo()
		s.b.RollBack(image)
		s.leaveOutA()
		s.b.AwaitServing()
		s.Sleep(time.Second)
		s.refused(s.b, s.c)
		s.unaided()
	}, noSeals)
}

func TestRule2AStartDoesNotTrustItsOwnRecords(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		image := s.b.Disk.Durable()
		s.a.Kill()
		s.AddHost()
		s.AddHost()
		s.Await("a has a stand-in", func() bool { return !s.seated(s.a) })
		s.b.Kill()
		s.Await("b has a stand-in", func() bool { return !s.seated(s.b) })
		s.save(s.c)

		// Both come back with the records in which they were members, and reach only each other.
		s.b.RollBack(image)
		s.a.Isolate()
		s.b.Isolate()
		s.Net.Mend(s.a.Addr, s.b.Addr)
		s.Net.Mend(s.b.Addr, s.a.Addr)
		s.a.Start()
		s.b.Start()
		s.Sleep(30 * time.Second)
		s.refused(s.a, s.b)
		s.unaided()
	})
}

// forgetUnnoticed has b commit a write that is still on its way, lose it by a
// rollback that nothing detects, and catch up. It returns the write's outcome.
func (s *story) forgetUnnoticed() (err error) {
	image, before := s.b.Disk.Durable(), held(s.b)
	wait := s.Go(func() { err = s.Write(s.a, s.Scrape()) })
	s.Await("b has committed", func() bool { return held(s.b) > before })
	s.Sleep(10 * time.Millisecond) // for its ack to leave
	s.b.RollBack(image)
	s.drop(fetches(s.b))
	s.b.Start()
	wait()
	s.CheckVouchers()
	return err
}

func TestRule4TwoPeersDoNotSaveAWrite(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		// The coordinator's own commit fails, and c's comes only after b has caught up from it.
		s.a.Disk.SetFaults(simdisk.Faults{WriteError: 1})
		s.delay(time.Second, func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" })
		s.drop(calls(s.a, "ingest.forward"))
		s.drop(fetches(s.a))
		s.Error(s.forgetUnnoticed())
		s.a.Disk.SetFaults(s.Disk)
		s.unaided()
	}, noSeals)
}

func TestRule5ACatchUpWaitsForWritesInFlight(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		// The coordinator's own commit takes until b has had time to catch up from it.
		onLogWrite(s.a, func() error {
			s.Sleep(time.Second)
			return nil
		})
		s.cut(s.c, s.a)
		s.drop(calls(s.a, "ingest.forward"))
		s.NoError(s.forgetUnnoticed())
		s.unaided()
	}, noSeals)
}

func TestRule6AJoinerHearsFromTwoMembers(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.saveOnTwo()
		s.cut(joiner, s.a, s.b)
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(2 * time.Second)
		s.CheckVouchers()
		s.False(s.seated(joiner))
		s.unaided()
	}, nodes(4))
}

func TestRule6ALeaverDoesNotCount(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.delay(time.Second, calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(500 * time.Millisecond)

		// The joiner has merged from everyone. Were a to count, it and b could save what the others never hear of.
		s.cut(s.c, s.a, s.b)
		s.cut(joiner, s.a, s.b)
		err := s.Write(s.a, s.Scrape())
		s.Await("the joiner is seated", func() bool { return s.proven(joiner) })
		s.Sleep(100 * time.Millisecond)
		s.CheckVouchers()
		s.Error(err)
		s.unaided()
	}, nodes(4))
}

func TestRule7ASealRemembersWhatTheDiskForgot(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.b.Wipe()
		s.leaveOutA()
		s.b.AwaitServing()
		s.True(s.proven(s.b))
		s.save(s.b)
		s.refused(s.b, s.c)
		s.unaided()
	})
}

func TestRule7TwoSealedWipesAreNoDoubt(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.save(s.a)
		s.Converge()
		s.c.Kill()
		s.a.Wipe()
		s.b.Wipe()
		s.unaided()
	})
}

func TestRule7ASealFromAnEarlierStartIsVoid(t *testing.T) {
	play(t, func(s *story) {
		// One start runs without the seal's directory, and so leaves the seal as it was.
		s.b.Kill()
		s.Seals = false
		s.b.AwaitServing()
		s.Seals = true
		s.Converge()

		s.saveOnTwo()
		s.b.Wipe()
		s.leaveOutA()
		s.b.AwaitServing()
		s.refused(s.b, s.c)
		s.unaided()
	})
}

func TestRule8AFrozenTwinIsFenced(t *testing.T) {
	play(t, func(s *story) {
		s.b.Isolate()
		twin := s.b.Replace()
		s.b.Start()
		s.Converge()
		s.saveOnTwo()

		// The twin wakes, and reaches only the one member that missed the write.
		s.cut(twin, s.b)
		s.Net.Mend(twin.Addr, s.c.Addr)
		s.Net.Mend(s.c.Addr, twin.Addr)
		twin.Process.Resume()
		s.refused(twin)
		s.CheckVouchers()
		twin.Scrap()
		s.unaided()
	})
}

func TestRule8ARebuildDoesNotLiftTheFence(t *testing.T) {
	for name, replacedFirst := range map[string]bool{"replaced before control is lost": true, "replaced after": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.b.Isolate()
				twin := s.b.Replace()
				if replacedFirst {
					s.b.Start()
					s.Converge()
				}
				// The new machine is the first that the empty control hears from.
				lifts := []func(){s.drop(calls(s.a, "control.")), s.drop(calls(s.c, "control."))}
				s.Control.Wipe()
				s.Control.Start()
				s.b.AwaitServing()
				process := s.b.Process
				for _, lift := range lifts {
					lift()
				}
				s.Sleep(time.Minute)
				s.saveOnTwo()

				// The twin wakes, and hears from control before any peer can tell it of the fence.
				s.cut(twin, s.b)
				for _, m := range s.Control.Members {
					s.Net.Mend(twin.Addr, m.Addr)
					s.Net.Mend(m.Addr, twin.Addr)
				}
				twin.Process.Resume()
				s.Sleep(time.Minute)
				s.CheckVouchers()
				s.False(twin.Running())
				s.Same(process, s.b.Process)
				s.unaided()
			})
		})
	}
}

func TestRule8AStartThatALostControlRegisteredRegistersAgain(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		for _, h := range s.Hosts {
			s.drop(calls(h, "control."))
		}
		twin := s.b.Replace()
		s.Control.Wipe()
		s.Control.Start()
		s.b.AwaitServing()
		orphan := s.b.Process

		// No control is left that knows which of the two machines came later.
		s.Control.Wipe()
		s.Control.Start()
		twin.Process.Resume()
		s.heal()
		s.Await("the orphan is fenced", orphan.Dead)

		// Control has confirmed the twin, so the other machine gets in only once that is gone.
		s.Sleep(time.Minute)
		s.CheckVouchers()
		s.True(s.proven(twin))
		s.False(s.b.Serving())
		twin.Scrap()
		s.unaided()
	})
}

func TestRule9TwoLostDisksAreADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.saveOnTwo()
		s.a.Wipe()
		s.b.Wipe()
		s.heal()
		s.a.AwaitServing()
		s.b.AwaitServing()
		s.Await("both are proven", func() bool { return s.proven(s.a) && s.proven(s.b) })
		s.refused(s.Hosts...)
		s.NotEmpty(s.Holes(s.c).Doubts)
	}, noSeals)
}

func TestRule9ForgettingAnAwaitedPeerIsADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.a.Destroy()
		s.b.Wipe()
		s.heal()
		s.b.AwaitServing()
		s.Sleep(time.Second)
		s.Forget(s.a.ID)
		s.Await("b is proven", func() bool { return s.proven(s.b) })
		s.refused(s.b, s.c)
		s.AddHost()
	}, noSeals)
}

func TestRule10ASplitRetiresTheParent(t *testing.T) {
	play(t, func(s *story) {
		parent := s.Table().At(s.Series[0].Key)
		stop := s.StartClients()
		s.Await("the shard has split", func() bool { return len(s.Table().Overlapping(parent.Keys)) > 2 })
		s.Sleep(5 * time.Second)
		stop()
		s.Converge()

		// A message that has been on its way since before the split finds nobody to vouch for it.
		for _, h := range s.Hosts {
			if slices.ContainsFunc(h.Node.View.Mine(), func(r *quorum.Record) bool { return r.Keys.Overlaps(parent.Keys) }) {
				s.ErrorAs(h.Node.View.Vouch(parent, func() {}), new(*quorum.StaleError))
			}
		}
	}, nodes(5), restless)
}

func TestRule11AFormerHolderWaitsForThreeCopies(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.drop(fetches(s.c))
		s.drop(fetches(joiner))
		s.saveOnTwo()
		s.Net.Heal()
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return !s.seated(s.a) })
		s.Sleep(time.Minute)
		s.CheckDisks()
		s.Positive(held(s.a))

		s.unaided()
		s.AwaitTidy()
		s.Zero(held(s.a))
	}, nodes(4))
}
