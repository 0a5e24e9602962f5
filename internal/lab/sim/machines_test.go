package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// machines makes a cluster of so many machines, each with some disks.
func machines(count, disks int) setting {
	return func(s *sim.Settings) { s.Nodes, s.DisksPerMachine = count*disks, disks }
}

func TestMachineSeeds(t *testing.T) {
	requireService(t, explore(t, max(*seedCount*3/10, 1), func(s *sim.Settings) { s.Nodes, s.DisksPerMachine = max(s.Nodes+1, 6), 2 }))
}

func TestAMachineThatIsDestroyedHealsByItself(t *testing.T) {
	playSpread(t, func(s *spread) {
		lost := s.Neighbours(s.x)
		s.Len(lost, 2)
		for _, h := range lost {
			h.Destroy()
		}
		s.leftAloneFor(2*loneWait - 10*time.Second)
		s.save(s.Hosts[0])
		s.Sleep(30 * time.Second)
		s.False(slices.ContainsFunc(lost, s.keepsShelves))
		status := s.Status(s.Hosts[0])
		s.True(status.ThreeCopies && !status.Control.Braked, "%q", status.Reasons)
		for _, h := range lost {
			s.Forget(h.ID)
		}
	}, machines(6, 2), twoWaits, func(s *sim.Settings) { s.Policy.ReplaceMachineAfter = 2 * loneWait })
}

// Otherwise both copies that save a write could be in one box.
func TestNoNodeStandsInBesideAnotherMember(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		seats := func(r *quorum.Record) (machines []string) {
			for _, h := range s.Hosts {
				if r.Member(h.ID) != nil {
					machines = append(machines, h.Machine())
				}
			}
			return machines
		}
		away := s.Neighbours(s.a)
		s.a.PowerCut()
		s.Sleep(time.Minute)
		s.False(s.seated(s.a), "its neighbour stands in")
		for _, h := range away {
			h.PowerCut()
		}
		s.Sleep(time.Minute)
		s.save(s.b)
		for _, r := range s.Table() {
			s.ElementsMatch([]string{"m0-0", "m1-0", "m2-0"}, seats(r))
		}
		for _, h := range away {
			h.Start()
		}
	}, machines(3, 2))
}

// The seat cannot go back while the third member is away, so the stand-in must not leave the older rows to its owner.
func TestAStandInThatCannotGiveItsSeatBackCopiesTheOlderRows(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		standIn := s.outsiders()[0]
		s.a.PowerCut()
		s.Await("it stands in", func() bool { return s.seated(standIn) })
		s.save(s.b)
		standIn.PowerCut()
		s.c.Kill()
		s.a.AwaitServing()
		s.Sleep(2 * time.Second)
		s.ConvergeWithout(s.c)
		s.c.Start()
	}, nodes(4), func(s *sim.Settings) { s.Tuning.Deferral = 15 * time.Second })
}

// With one zone, rows that were placed before the machines had names may have two copies in one box.
func TestCopiesOnOneMachineAreNotThree(t *testing.T) {
	playShelved(t, func(s *shelved) {
		pair := []*sim.Host{s.Hosts[0], s.Hosts[3]}
		s.shelve(pair[0], pair[1], s.Hosts[1])
		s.Sleep(30 * time.Second)
		s.True(s.Status(s.a).ThreeCopies)
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "repair.offer" || p.Method == "repair.parcel" })
		s.DisksPerMachine = 2
		for _, h := range pair {
			h.Stop()
			h.AwaitServing()
		}
		s.Sleep(10 * time.Second)
		status := s.Status(s.a)
		s.False(status.ThreeCopies || status.Converged)
		lift()
		s.Await("the rows are on three machines", func() bool { return s.Status(s.a).ThreeCopies })
		for _, h := range pair {
			h.Stop()
		}
		s.Len(slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return !h.Running() || len(closedRows(h)) == 0 }), 2)
		for _, h := range pair {
			h.Start()
		}
	}, func(s *sim.Settings) { s.Zones = 1 })
}
