package store

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

const (
	// freshFor is how long a part that has been written from verified bytes takes another's place without being read back.
	// So a repair, whose slices cover what the node had, seldom waits for a reading.
	freshFor = time.Minute
	// coverPatience is how long it waits for one.
	coverPatience = 200 * time.Millisecond
)

// dropCovered removes the parts near e whose writes are all in other parts, which have just been written or read back.
// They are harmless, so a failure is left for compaction to clear up.
func (s *Store) dropCovered(day extent.Day, e extent.Extent) {
	covered := s.coveredParts(day, e)
	if len(covered) == 0 {
		return
	}
	ctx, cancel := s.rt.WithTimeout(context.Background(), coverPatience)
	defer cancel()
	spare := slices.DeleteFunc(slices.Clone(covered), func(p *Part) bool {
		others := s.partsBeside(covered, day, p.Extent)
		s.locked(func() {
			others = slices.DeleteFunc(others, func(o *Part) bool { return o.file.freshTill <= s.rt.Uptime() })
		})
		rest := p.Extent.Subtract(extentOf(others))
		intact, _ := s.readBackParts(ctx, day, rest, covered...)
		return !intact.Contains(rest)
	})
	if len(spare) == 0 {
		return
	}
	defer hold(s.shrinking)()
	var removed []lineage.PartID
	for _, p := range spare {
		if s.allLive(p) && extentOf(s.partsBeside(spare, day, p.Extent)).Contains(p.Extent) {
			removed = append(removed, p.file.id)
		}
	}
	if len(removed) > 0 {
		_ = s.editDay(index.Day{Day: day, Removed: removed})
	}
}

// coveredParts returns parts near some writes that the index shows the intact ones among the rest to cover.
func (s *Store) coveredParts(day extent.Day, near extent.Extent) (covered []*Part) {
	var pending bool
	if s.locked(func() { pending = s.deletesPending }); pending {
		return nil // the part that goes could be the only one that would have stayed
	}
	for _, p := range s.partsBeside(nil, day, near) {
		if p.Quarantined {
			continue
		}
		rivals := slices.DeleteFunc(s.partsBeside(covered, day, p.Extent), func(o *Part) bool { return o.file == p.file || o.Quarantined })
		if extentOf(rivals).Contains(p.Extent) {
			covered = append(covered, p)
		}
	}
	return covered
}
