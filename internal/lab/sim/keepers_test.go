package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
)

// These stories are of the rules in docs/history.md. Each has six nodes: the members
// a, b and c, and in the same zones the outsiders x, y and z, who become keepers.

// probeBytes is more than the empty question to a silent node takes, and less than any other.
const probeBytes = 60

// shelved is a story whose shard has rows on a closed day.
type shelved struct {
	*story
	x, y, z *sim.Host
}

func playShelved(t *testing.T, tell func(*shelved), changes ...setting) {
	t.Helper()
	play(t, func(s *story) {
		sh := &shelved{s, s.zoneMate(s.a), s.zoneMate(s.b), s.zoneMate(s.c)}
		sh.saveLate(s.a)
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		s.CheckDisks()
		tell(sh)
	}, append([]setting{nodes(6), partsOnly}, changes...)...)
}

// saveLate writes a row to every series on a day that is closed.
func (s *shelved) saveLate(via *sim.Host) {
	s.NoError(s.Write(via, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
	s.Sleep(20 * time.Millisecond)
}

// shelve makes three hosts the keepers of the rows that are written.
func (s *shelved) shelve(first, second, third *sim.Host) {
	req := &wire.ReshelveRequest{Key: s.Series[0].Key, Keepers: [...]quorum.NodeID{first.ID, second.ID, third.ID}}
	s.NoError(s.Operate(func(ctx context.Context, n *node.Node) error {
		_, err := member.CallControl(ctx, n.Session, wire.Reshelve, req)
		return err
	}))
	s.Sleep(50 * time.Millisecond)
}

func (s *shelved) shelf() *quorum.Shelf { return s.PastDays().Shelves.At(s.Series[0].Key) }

// handOver makes x, y and z the keepers, and waits until they alone have the rows.
func (s *shelved) handOver() {
	s.shelve(s.x, s.y, s.z)
	s.Await("the rows have changed hands", func() bool { return len(s.shelf().Former) == 0 })
	s.requireHolders(s.x, s.y, s.z)
}

func closedRows(h *sim.Host) extent.ByDay {
	return h.Node.Store.Held(extent.All, extent.MinDay, h.Node.View.PastDays().Open-1)
}

// requireHolders requires that just these hosts have rows of closed days.
func (s *shelved) requireHolders(hosts ...*sim.Host) {
	s.CheckDisks()
	for _, h := range s.Hosts {
		if h.Serving() {
			s.Equal(slices.Contains(hosts, h), len(closedRows(h)) > 0, "whether %s has the rows", h)
		}
	}
}

// starve keeps hosts from fetching anything.
func (s *shelved) starve(hosts ...*sim.Host) (lift func()) {
	return s.drop(func(p simnet.Packet) bool {
		return slices.ContainsFunc(hosts, func(h *sim.Host) bool { return calls(h, "repair.offer", "repair.writes")(p) })
	})
}

func (s *shelved) search(via *sim.Host) (search *keep.Search, err error) {
	err = via.Do(func(ctx context.Context, n *node.Node) (err error) {
		rec := n.View.Table().At(s.Series[0].Key)
		search, err = n.Keeper.Search(ctx, n.View.PastDays(), rec, extent.Ranges{rec.Keys}, nil)
		return err
	})
	return search, err
}

func TestH2MembersVouchForWhatTheyHaveHandedOver(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.shelve(s.x, s.y, s.z)
		for writes := known(s.a); len(s.shelf().Former) > 0; s.Sleep(time.Millisecond) {
			s.Equal(writes, known(s.a))
		}
		s.CheckVouchers()
		s.whole(s.Hosts...)
		s.a.Kill()
		s.a.AwaitServing()
		s.Sleep(time.Minute)
		s.requireHolders(s.x, s.y, s.z)
		s.unaided()
	})
}

func TestLateRowsReachTheKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.saveLate(s.b)
		s.whole(s.Hosts...)
		s.Sleep(2 * time.Minute)
		s.requireHolders(s.x, s.y, s.z)
		s.Equal(known(s.a), held(s.x))
	})
}

// A coordinator sends a write again when a move ends, although the member may have handed it over meanwhile.
func TestALateWriteThatComesBackAtOnceIsDeletedAgain(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.Await("a has no rows", func() bool { return held(s.a) == 0 })
		s.saveLate(s.a)
		late := s.a.Node.Store.Unflushed(extent.All, s.PastDays().Open)[0]
		var writes []rows.Write
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) (err error) {
			writes, err = n.Store.ReadWrites(ctx, late.Day, late.Extent, 1<<20)
			return err
		}))
		s.NotEmpty(writes)
		for range 3 {
			s.soon(2*time.Minute, "a has deleted the rows", func() bool { return held(s.a) == 0 })
			s.Sleep(time.Second)
			s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error { return n.Store.Commit(ctx, writes) }))
			s.NotZero(held(s.a))
		}
	})
}

func TestLateRowsOnTwoMembersAreFetchedInSpiteOfTheThrottle(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.setBulkRate(1)
		for range 3 { // the throttle lets a first batch through
			s.cut(s.c, s.a, s.b)
			for range 3 {
				s.saveLate(s.a)
				s.Sleep(time.Second)
			}
			s.heal()
			s.drop(fetches(s.c)) // or it would make the third copy itself
			s.Sleep(5 * time.Second)
			s.Equal(known(s.a), held(s.z))
		}
		s.setBulkRate(0)
	}, func(s *sim.Settings) { s.Tuning.BlockBytes = 0 }) // with tiny blocks, these few rows would pass for a backfill
}

func TestH3OnlyKeepersFetch(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		fetched := s.a.Node.Fetcher.BytesIn()
		s.a.Node.Keeper.Survey(extent.Ranges{extent.All})
		s.Sleep(time.Minute)
		s.Equal(fetched, s.a.Node.Fetcher.BytesIn())
	})
}

func TestH4MembersLearnOfHistoryFromTheKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		writes := known(s.a)
		s.wipeTogether(s.a, s.b, s.c)
		s.Sleep(10 * time.Second)
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.Equal(writes, known(h))
		}
	}, noSeals)
}

func TestH4OneKeeperIsNotBelieved(t *testing.T) {
	playShelved(t, func(s *shelved) {
		writes := known(s.b)
		s.starve(s.b, s.c)
		s.drop(replication(s.b))
		s.drop(replication(s.c))
		s.drop(calls(s.a, "ingest.forward"))
		s.Error(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
		s.Sleep(time.Minute)
		s.Greater(held(s.a), writes)
		s.Equal(writes, known(s.b))
	})
}

func TestH5AReleaseNeedsThreeKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.starve(s.z)
		s.shelve(s.x, s.y, s.z)
		s.Sleep(time.Minute)
		s.requireHolders(s.a, s.b, s.c, s.x, s.y)
		s.True(s.Status(s.a).Converged, "a hand-over takes no copy away")
	})
}

func TestH5AnOldConfirmationDoesNotCount(t *testing.T) {
	playShelved(t, func(s *shelved) {
		feed := s.starve(s.y)
		s.shelve(s.x, s.y, s.z)
		s.Sleep(20 * time.Second)
		s.cut(s.z, s.a, s.b, s.c, s.x, s.y)
		s.loseParts(s.z)
		s.Sleep(20 * time.Second)
		feed()
		s.Sleep(time.Minute)
		s.requireHolders(s.a, s.b, s.c, s.x, s.y)
	})
}

func TestH6RowsOnTheirWayOutConfirmNothing(t *testing.T) {
	playShelved(t, func(s *shelved) {
		hold := s.drop(calls(s.c, "keep.inventory"))
		s.shelve(s.a, s.b, s.z)
		s.Await("z has the rows", func() bool { return held(s.z) > 0 })
		s.Sleep(time.Second)
		deleting, deleted := s.stall(s.c, "index", 2*time.Second)
		hold()
		s.Await("c is deleting its copy", deleting)
		s.starve(s.c)
		s.shelve(s.a, s.b, s.c)
		s.Await("c has deleted it", deleted)
		s.Sleep(5 * time.Second)
		s.requireHolders(s.a, s.b, s.z)
	})
}

func TestH6AnswersCountAtOneVersion(t *testing.T) {
	playShelved(t, func(s *shelved) {
		hold := s.drop(calls(s.c, "keep.inventory"))
		s.shelve(s.a, s.b, s.z)
		s.Await("z has the rows", func() bool { return held(s.z) > 0 })
		s.Sleep(time.Second)
		// c asks as a former keeper, and the answers are slow. It is a keeper again by the time they come.
		asked, answering := map[string]bool{}, map[string]bool{}
		s.delay(2*time.Second, func(p simnet.Packet) bool {
			if calls(s.c, "keep.inventory")(p) && p.Bytes >= probeBytes {
				asked[p.To] = true
			}
			slow := p.To == s.c.Addr && p.Reply && p.Method == "keep.inventory" && asked[p.From]
			if slow {
				answering[p.From] = true
			}
			return slow
		})
		hold()
		s.Await("c has asked all three", func() bool { return len(answering) == quorum.Replicas })
		s.starve(s.c)
		s.shelve(s.a, s.b, s.c)
		s.Sleep(10 * time.Second)
		s.CheckDisks()
		s.NotEmpty(closedRows(s.c))
	})
}

func TestH6AReleaseOfAnOpenDayEndsWhenItCloses(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(calls(s.a, "keep.inventory"))
		s.drop(calls(s.a, "repair.offer"))
		// The members say that they hold today's rows, but the last answer comes when that means nothing any more.
		s.delay(2900*time.Millisecond, func(p simnet.Packet) bool {
			return p.From == s.b.Addr && p.To == s.a.Addr && p.Reply && p.Method == "repair.survey"
		})
		s.moveOut(s.a)
		s.Sleep(time.Second)
		s.a.Node.View.AdoptPastDays(extent.DayOf(s.World.Now().UnixMilli()) + 1)
		s.Sleep(10 * time.Second)
		s.Positive(held(s.a))
	}, nodes(4))
}

func TestH7TheMembersCopiesReleaseNoClosedDay(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.starve(s.y, s.z)
		s.shelve(s.x, s.y, s.z)
		s.moveOut(s.a)
		s.Sleep(time.Minute)
		s.True(s.seated(s.x))
		s.requireHolders(s.a, s.b, s.c, s.x)
	})
}

func TestH8AFormerKeeperStaysListedUntilItsCopyIsMadeUp(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.starve(s.z, s.c)
		s.loseParts(s.z)
		s.shelve(s.x, s.y, s.c)
		s.Sleep(time.Minute)
		s.Equal([]quorum.NodeID{s.z.ID}, s.shelf().Former)
	})
}

func TestH8AnOldDiskIsListedAndFillsAHole(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		old := s.x.Disk.Durable()
		s.shelve(s.a, s.b, s.c)
		s.Await("the rows are back", func() bool { return len(s.shelf().Former) == 0 })
		s.Sleep(time.Second)
		s.loseEveryPart()
		s.NotEmpty(s.Holes(s.a).Holes)
		s.starve(s.a, s.b, s.c)
		s.x.RollBack(old)
		s.x.AwaitServing()
		s.Sleep(10 * time.Second)
		s.True(s.shelf().Involves(s.x.ID))
		s.whole(s.a)
		s.unaided()
	})
}

func TestH9RowsThatChangeHandsAreFound(t *testing.T) {
	playShelved(t, func(s *shelved) {
		unhurried := s.delay(1500*time.Millisecond, func(p simnet.Packet) bool {
			return p.Method == "keep.inventory" && p.Reply && slices.Contains([]string{s.x.Addr, s.y.Addr, s.z.Addr}, p.To)
		})
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.drop(calls(h, "control.propose")) // so that the version stays
		}
		s.shelve(s.x, s.y, s.z)
		// The new keepers answer before they have the rows, and the old ones after they have deleted them.
		slow := s.delay(2900*time.Millisecond, func(p simnet.Packet) bool {
			return p.Method == "keep.search" && !p.Reply && slices.Contains([]string{s.a.Addr, s.b.Addr, s.c.Addr}, p.To)
		})
		s.Go(func() {
			s.Sleep(10 * time.Millisecond)
			slow()
			unhurried()
		})
		search, err := s.search(s.x)
		s.requireHolders(s.x, s.y, s.z)
		s.NoError(err)
		s.Equal(closedRows(s.x), search.Found)
	})
}

func TestH9ALossBetweenTheAnswersVoidsThem(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.starve(s.b)
		s.delay(time.Second, func(p simnet.Packet) bool { return p.Method == "keep.search" && p.Reply })
		s.Go(func() {
			s.Sleep(100 * time.Millisecond)
			s.b.DeleteParts()
			s.NoError(s.b.Scrub())
		})
		_, err := s.search(s.a)
		s.Error(err)
	})
}

func TestH9RowsOnTheirWayAreNoHole(t *testing.T) {
	playShelved(t, func(s *shelved) {
		sent := false
		s.delay(8*time.Second, func(p simnet.Packet) bool {
			slow := p.To == s.z.Addr && p.Reply && p.Method == "repair.blocks"
			sent = sent || slow
			return slow
		})
		s.shelve(s.a, s.b, s.z)
		s.Await("the blocks are on their way", func() bool { return sent })
		s.Sleep(100 * time.Millisecond)
		members := []*sim.Host{s.a, s.b, s.c}
		for _, h := range members {
			for _, f := range h.Parts() {
				for i := range f.Blocks {
					f.RotBlock(i)
				}
			}
		}
		for _, h := range members {
			s.NoError(h.Scrub())
		}
		s.Sleep(3 * time.Second)
		s.requireHolders()
		s.Empty(s.Holes(s.a).Holes)
		s.Await("they have come", func() bool { return held(s.z) > 0 })
		s.unaided()
	})
}

func TestH10NodesRememberTheirShelves(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		keepers := s.shelf().Keepers
		for _, h := range s.Hosts {
			h.Stop()
		}
		s.loseControl()
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Await("all serve", func() bool { return !slices.ContainsFunc(s.Hosts, func(h *sim.Host) bool { return !h.Serving() }) })
		s.Equal(keepers, s.shelf().Keepers)
		s.False(s.shelf().Unsure)
	})
}

func TestH10NoHoleUntilEveryNodeIsHeard(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.x.Stop()
		s.loseControl()
		s.awaitRebuilt(s.a)
		s.Sleep(time.Second)
		s.starve(s.a, s.b, s.c)
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.loseParts(h)
		}
		s.Sleep(time.Minute)
		s.Empty(s.Holes(s.a).Holes, "x may have been made a keeper, and have the rows")
		s.x.AwaitServing()
		s.Await("there is a hole", func() bool { return len(s.Holes(s.a).Holes) > 0 })
	})
}

func TestAStandInInheritsOnlyWhatOneMemberKnows(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.starve(s.c)
		missing := s.drop(replication(s.c))
		s.drop(calls(s.c, "keep.inventory"))
		s.saveLate(s.a) // on a and b
		s.a.Kill()
		s.Await("a has a stand-in", func() bool { return !s.seated(s.a) && s.proven(s.x) })
		missing()
		s.CheckVouchers()
		s.EqualValues(1, known(s.x))
		s.EqualValues(2, known(s.b))
	})
}

func TestAStandInThatKeepsTheSeatInheritsTheRest(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.drop(calls(s.x, "keep.inventory"))
		s.a.Kill()
		seat := func() *quorum.Member { return s.Table().At(s.Series[0].Key).Member(s.x.ID) }
		s.Await("a has a stand-in", func() bool { return seat() != nil })
		s.True(seat().Partial)
		s.Await("it keeps the seat", func() bool { return seat().For == "" && !seat().Partial })
		s.Equal(known(s.b), known(s.x))
	}, func(s *sim.Settings) { s.Policy.ReplaceAfter = time.Minute })
}

// A round of questions that waits for one node must not begin again for the others each time that they answer.
func TestASlowKeeperSetsOffNoFloodOfQuestions(t *testing.T) {
	playSpread(t, func(s *spread) {
		const seconds = 10
		questions := 0
		s.delay(2*time.Second, func(p simnet.Packet) bool {
			if p.Method != "keep.inventory" || p.Reply {
				return false
			}
			questions++
			return p.To == s.x.Addr
		})
		for range 4 * seconds {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
			s.Sleep(time.Second / 4)
		}
		s.Less(questions, 20*seconds*len(s.Hosts), "20 a second for each node")
	})
}

// The keepers ask each other for the rows they have lost. A question is no sign that the rows are on their way.
func TestH9AHoleIsListedWhileKeepersAskInVain(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.delay(20*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "repair.offer" && !p.Reply })
		s.loseEveryPart()
		for range 50 {
			s.NotEmpty(s.Holes(s.a).Holes)
		}
	})
}

// Five of six disks are lost, so no member knows of the rows that the last keeper has.
func TestH4RowsThatOnlyOneKeeperHasAreReadAgain(t *testing.T) {
	for name, away := range map[string]bool{"it is up": false, "it returns after the loss was accepted": true} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				writes := known(s.a)
				if away {
					s.z.Kill()
				}
				feed := s.starve(s.x, s.y)
				s.wipeTogether(s.a, s.b, s.c, s.x, s.y)
				s.Error(s.QueryAll(s.a, false))
				s.Error(s.narrow(s.a))
				if away {
					s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true}))
					s.z.Start()
				}
				feed()
				for _, h := range []*sim.Host{s.a, s.b, s.c} {
					s.soon(time.Minute, "the member knows the writes", func() bool { return h.Serving() && known(h) == writes })
				}
			}, noSeals)
		})
	}
}
