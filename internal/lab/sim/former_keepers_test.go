package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// x has merged two writes into one block. That rots, as do the other copies of the second write.
func TestAFormerKeeperLeavesOnceItsDamagedRowsAreKeptOrGivenUp(t *testing.T) {
	play(t, func(plain *story) {
		s := &shelved{plain, plain.zoneMate(plain.a), plain.zoneMate(plain.b), plain.zoneMate(plain.c)}
		s.saveLate(s.a)
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		s.handOver()
		first := slices.Concat(s.y.Parts(), s.z.Parts())
		s.saveLate(s.a)
		s.Sleep(5 * time.Minute)
		keepers := []*sim.Host{s.x, s.y, s.z}
		for _, h := range keepers {
			s.NoError(h.Flush())
		}
		s.compact(s.x)
		for _, f := range slices.Concat(s.x.Parts(), s.y.Parts(), s.z.Parts()) {
			if !slices.ContainsFunc(first, func(old sim.PartFile) bool { return old.Name == f.Name }) {
				f.RotBlock(0)
			}
		}
		lift := s.starve(s.x)
		for _, h := range keepers {
			s.NoError(h.Scrub())
		}
		s.Sleep(time.Minute)
		s.NotEmpty(s.Holes(s.a).Holes)
		s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true, Reason: "lost"}))
		s.shelve(s.a, s.y, s.z)
		lift()
		s.Sleep(sim.Deadline)
		s.False(slices.ContainsFunc(s.a.Node.View.PastDays().Shelves, func(shelf *quorum.Shelf) bool {
			return slices.Contains(shelf.Former, s.x.ID)
		}), "the former keeper stays")
	}, nodes(6), partsOnly, idleCompactor)
}
