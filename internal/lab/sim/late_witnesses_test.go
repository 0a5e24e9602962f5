package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// heededWithin is how soon after a witness has started its count makes a doubt.
const heededWithin = 5 * time.Second

// lodgeCounts has a and b save a write while control and c are down, and returns how to put each back to before it.
func (s *story) lodgeCounts() (putBack func(...*sim.Host)) {
	s.save(s.a)
	s.Sleep(time.Minute)
	s.Control.Kill()
	s.c.Kill()
	imageA, imageB := s.a.Disk.Durable(), s.b.Disk.Durable()
	s.save(s.a)
	s.Sleep(3 * time.Second)
	return func(hosts ...*sim.Host) {
		if slices.Contains(hosts, s.a) {
			s.a.RollBack(imageA)
		}
		if slices.Contains(hosts, s.b) {
			s.b.RollBack(imageB)
		}
	}
}

// bootWithoutWitnesses cuts the power, and starts only control and one shard's members, for longer than any of them waits.
func (s *story) bootWithoutWitnesses() {
	s.cutPower()
	s.Control.Start()
	s.startAll(s.a, s.b, s.c)
	s.Sleep(2 * time.Minute)
	s.True(s.a.Serving() && s.b.Serving() && s.c.Serving())
}

// witnessesReturn starts all hosts, and requires that no answer is short soon after.
func (s *story) witnessesReturn() {
	s.startAll(s.Hosts...)
	s.Sleep(heededWithin)
	s.CheckVouchers()
	s.Sleep(time.Minute)
	s.refused(s.Hosts...)
}

func TestRule9AWitnessThatStartsLateIsHeeded(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.Control.Kill()
		putBack := s.saveWithoutControl()
		s.Sleep(3 * time.Second)
		putBack()
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		s.Control.Start()
		s.startAll(s.a, s.b, s.c)
		s.Sleep(30 * time.Second)
		s.startAll(s.Hosts...)
		s.Sleep(time.Minute)
		s.refused(s.Hosts...)
	}, nodes(6), manyShards)
}

func TestRule9AWitnessThatReturnsAfterTheWaitRaisesADoubt(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*story){
		"nothing":                func(*story) {},
		"another power cut":      (*story).bootWithoutWitnesses,
		"control loses its data": func(s *story) { s.loseControl(); s.Sleep(time.Minute); s.refused(s.a, s.b, s.c) },
		"an hour of new writes":  func(s *story) { _ = s.Write(s.a, s.Scrape()); s.Sleep(time.Hour) },
		"the later starts lodge their counts": func(s *story) {
			lift := s.drop(func(p simnet.Packet) bool { // control's questions
				return p.Method == "member.lodged" && !slices.ContainsFunc(s.Hosts, func(h *sim.Host) bool { return h.Addr == p.From })
			})
			s.startAll(s.Hosts...)
			s.Sleep(time.Minute)
			s.Control.Kill()
			s.save(s.a)
			s.Sleep(5 * time.Second)
			s.Control.Start()
			s.Sleep(10 * time.Second)
			lift()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.lodgeCounts()(s.a, s.b)
				s.bootWithoutWitnesses()
				s.refused(s.a, s.b, s.c)
				s.Empty(s.Holes(s.a).Doubts)
				meanwhile(s)
				s.witnessesReturn()
			}, nodes(6), manyShards)
		})
	}
}

func TestRule9LateWitnessesAccuseNoIntactDisk(t *testing.T) {
	play(t, func(s *story) {
		s.lodgeCounts()
		s.bootWithoutWitnesses()
		_ = s.Write(s.a, s.Scrape())
		s.bootWithoutWitnesses()
		s.startAll(s.Hosts...)
		s.Sleep(time.Minute)
		s.Empty(s.Holes(s.a).Doubts)
		s.unaided()
	}, nodes(6), manyShards)
}

// putOneBackUnwitnessed puts a back to before a count that only nodes outside its shard have, and kills those.
func (s *story) putOneBackUnwitnessed() {
	s.Sleep(time.Minute)
	s.drop(calls(s.a, "control."))
	s.drop(func(p simnet.Packet) bool {
		return calls(s.a, "member.lodge")(p) && (p.To == s.b.Addr || p.To == s.c.Addr)
	})
	image := s.a.Disk.Durable()
	s.save(s.a)
	s.Sleep(3 * time.Second)
	s.a.RollBack(image)
	s.a.PowerCut()
	for _, h := range s.Hosts {
		if h != s.b && h != s.c {
			h.Kill()
		}
	}
	s.heal()
}

// As when the witness is in time, the partners' disks cannot be told from old ones (rule 14).
func TestRule9OneOldDiskThatIsShownLateMakesADoubtThatCanBeDismissed(t *testing.T) {
	play(t, func(s *story) {
		s.putOneBackUnwitnessed()
		s.bootWithoutWitnesses()
		s.Empty(s.Holes(s.a).Doubts)
		s.witnessesReturn()
		s.dismiss()
		s.unaided()
	}, nodes(6), manyShards)
}

func TestRule9OneOldDiskThatIsShownLateNeedsNoOperatorBesideSeals(t *testing.T) {
	play(t, func(s *story) {
		s.putOneBackUnwitnessed()
		s.a.Start()
		s.Sleep(2 * time.Minute)
		s.True(s.proven(s.a))
		s.drop(calls(s.a, "control.propose")) // or the mark would go at once
		s.startAll(s.Hosts...)
		s.soon(heededWithin, "it is marked", func() bool { return s.a.Node.View.Table().At(s.Series[0].Key).Member(s.a.ID).Forgetful })
		s.Sleep(time.Minute)
		s.Empty(s.Holes(s.a).Doubts)
		s.unaided()
	}, nodes(6), manyShards)
}

// Two old disks go unnoticed only if no other machine could hear of what they lost, and no seal is left. See "Outside the model" in docs/guarantees.md.
func TestRule9WhereTwoRollbacksLookLikeAPowerCut(t *testing.T) {
	t.Parallel()
	type fate struct{ controlRuns, thirdRuns, keepsSeal, keepsDisk bool }
	tell := func(s *story, f fate) {
		s.save(s.a)
		s.Sleep(time.Minute)
		if !f.controlRuns {
			s.Control.Kill()
		}
		if !f.thirdRuns {
			s.c.Kill()
		}
		imageA, imageB := s.a.Disk.Durable(), s.b.Disk.Durable()
		s.save(s.a)
		s.Sleep(3 * time.Second)
		s.a.RollBack(imageA)
		s.a.PowerCut()
		if !f.keepsDisk {
			s.b.RollBack(imageB)
		}
		if !f.keepsSeal {
			s.b.PowerCut()
		}
		s.Control.Start()
		s.startAll(s.Hosts...)
		s.Sleep(time.Minute)
	}
	for _, within := range []fate{{controlRuns: true}, {thirdRuns: true}, {keepsSeal: true}, {keepsDisk: true}} {
		playSeed(t, *firstSeed, func(s *story) { tell(s, within) }) // which fails if two members vouch without the write
	}
	_, err := sim.Play(*firstSeed, sim.PlainSettings(), options(), func(c *sim.Cluster) {
		s := &story{Cluster: c, Assertions: require.New(t)}
		s.a, s.b, s.c = c.Members()
		tell(s, fate{})
	})
	require.ErrorContains(t, err, "would both vouch")
}

func TestRule9UnwitnessedMembersTakeWritesAndNeedNoOperator(t *testing.T) {
	play(t, func(s *story) {
		s.lodgeCounts()
		s.bootWithoutWitnesses()
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
		s.Sleep(5 * time.Minute)
		s.refused(s.a, s.b, s.c)
		s.Empty(s.Holes(s.a).Doubts)
		s.Contains(strings.Join(s.Status(s.a).Warnings, ""), "without their witnesses; start ")
		s.startAll(s.Hosts...)
		s.soon(heededWithin, "they are proven", func() bool { return s.proven(s.a) && s.proven(s.b) && s.proven(s.c) })
		s.unaided()
	}, nodes(6), manyShards)
}

func TestRule9APowerCutAfterTheLossOfAZoneSuspendsNobody(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		lost := s.c.Node.View.Zone(s.c.ID)
		var left []*sim.Host
		for _, h := range s.Hosts {
			if s.a.Node.View.Zone(h.ID) == lost {
				h.PowerCut()
			} else {
				left = append(left, h)
			}
		}
		s.Sleep(5 * time.Minute)
		s.save(s.a)
		s.cutPower()
		s.Control.Start()
		s.startAll(left...)
		s.Sleep(15 * time.Second)
		s.whole(left...)
	}, nodes(6), manyShards)
}
