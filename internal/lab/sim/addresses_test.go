package sim_test

import (
	"testing"
	"time"
)

// rotate has each of the names resolve to the next one's address for a while.
func (s *story) rotate(names []string, meanwhile func()) {
	for i, name := range names {
		defer s.Net.Misname(name, names[(i+1)%len(names)])()
	}
	meanwhile()
}

func TestNodesAtEachOthersAddressesAreUnreadyAndHealOnceTheNamesAreRight(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.rotate([]string{s.a.Addr, s.b.Addr, s.c.Addr}, func() {
			s.Sleep(30 * time.Second)
			for _, h := range s.Hosts {
				s.Error(h.Node.Unready())
			}
		})
		s.Sleep(15 * time.Second)
		for _, h := range s.Hosts {
			s.save(h)
		}
		s.unaided()
	})
}

func TestNodesFindControlAgainAfterItsNamesHaveLedToNodes(t *testing.T) {
	play(t, func(s *story) {
		s.a.Kill()
		for _, m := range s.Control.Members {
			s.lifts = append(s.lifts, s.Net.Misname(m.Addr, s.b.Addr))
		}
		s.a.Start()
		s.Sleep(10 * time.Second)
		s.heal()
		s.a.AwaitServing()
		s.unaided()
	})
}
