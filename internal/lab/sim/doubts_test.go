package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// In these stories an operator deals with a doubt.

// narrow accepts every doubt for the last two minutes only.
func (s *story) narrow(via *sim.Host) error {
	now := s.World.Now()
	return s.Accept(via, adminapi.AcceptRequest{All: true, From: now.Add(-2 * time.Minute), To: now})
}

// standInForA kills a, whose disk stays intact, and lets time pass. It returns a's stand-in.
func (s *story) standInForA() *sim.Host {
	standIn := s.outsiders()[0]
	s.a.Kill()
	s.Await("a has a stand-in", func() bool { return s.proven(standIn) })
	s.Sleep(5 * time.Minute)
	return standIn
}

// wipeTogether empties the hosts' disks, and waits until all have caught up.
func (s *story) wipeTogether(hosts ...*sim.Host) {
	for _, h := range hosts {
		h.Wipe()
	}
	for _, h := range hosts {
		h.Start()
	}
	s.Sleep(30 * time.Second)
}

func TestADoubtIsNarrowedOnlyOnceTheMembersKnowWhatEveryHolderHas(t *testing.T) {
	play(t, func(s *story) {
		if s.zoneMate(s.outsiders()[0]) == s.c { // it would be a mere stand-in on another shard, whose doubt cannot be narrowed
			s.b, s.c = s.c, s.b
		}
		lift := s.drop(fetches(s.c))
		s.saveOnTwo()
		s.Net.Heal()
		s.wipeTogether(s.b, s.standInForA())
		s.ErrorContains(s.narrow(s.c), string(s.a.ID)+" may have rows that no member knows of, and does not answer")
		s.refused(s.c)

		// It is back, but stays a former holder from which nobody can fetch.
		lifts := []func(){lift, s.drop(calls(s.a, "control.propose"))}
		for _, h := range s.Hosts {
			lifts = append(lifts, s.drop(fetches(h)))
		}
		s.a.AwaitServing()
		for range 100 {
			s.Sleep(100 * time.Millisecond)
			s.ErrorContains(s.narrow(s.c), "cannot be narrowed yet")
		}
		for _, lift := range lifts {
			lift()
		}
		s.Await("the doubt can be narrowed", func() bool { return s.narrow(s.c) == nil })
	}, nodes(4), noSeals, patient)
}

func TestADoubtIsNotNarrowedIfNoMemberKeptItsKnowledge(t *testing.T) {
	for name, sparesStandIn := range map[string]bool{"all three lost": false, "only a stand-in left": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				lost := []*sim.Host{s.b, s.c, s.standInForA()}
				if sparesStandIn {
					lost = lost[:2]
				}
				s.wipeTogether(lost...)
				s.a.Destroy()
				s.Forget(s.a.ID)
				s.Sleep(time.Minute)
				s.ErrorContains(s.narrow(s.c), "no member is known to have kept its list of the older writes")
				s.refused(s.c)
				s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
			}, nodes(4), noSeals, patient)
		})
	}
}

// Nothing was lost, but control cannot know that. An operator who does need not give up the whole history.
func TestADoubtOverUncheckedDisksCanBeNarrowed(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(5 * time.Minute)
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		s.loseControl()
		s.awaitAllProven()
		s.refused(s.Hosts...)
		s.Await("the doubt can be narrowed", func() bool { return s.narrow(s.c) == nil })
	})
}

// Doubts that halt a shard have no end to tell them apart by.
func TestTwoIncidentsHaveDifferentIDs(t *testing.T) {
	play(t, func(s *story) {
		var ids []string
		for range 2 {
			twins := []*sim.Host{s.a.Replace(), s.b.Replace()}
			for _, twin := range twins {
				twin.Scrap()
			}
			s.a.AwaitServing()
			s.b.AwaitServing()
			s.awaitAllProven()
			doubts := s.Holes(s.c).Doubts
			s.Len(doubts, 1, "all the shards of one incident share an id")
			s.True(doubts[0].Halts)
			ids = append(ids, doubts[0].ID)
			s.Converge()
		}
		s.NotEqual(ids[0], ids[1])
	})
}
