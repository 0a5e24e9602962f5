package segment

import (
	"context"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// maxPassed bounds the series of which one search remembers that no purge selects them.
const maxPassed = 1 << 20

func (s *Segment) noteRefused(entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		if e.Location.Size > 0 {
			s.refused = append(s.refused, lane{laneKey: laneKey{e.Day, e.Keys}})
			s.refused[len(s.refused)-1].add(&e)
		}
	}
}

// purgeID is equal for two purges that take the same rows.
type purgeID struct {
	tenant string
	before int64
	series tenant.DeletionID
}

func idOf(p tenant.Purge) purgeID {
	if p.Series != nil {
		return purgeID{tenant: p.Tenant, series: p.Series.ID}
	}
	return purgeID{tenant: p.Tenant, before: p.Before}
}

// Purged returns the tenants of whose purges the segment has rows, or may have in a write that cannot be read.
// It reads only the writes that no earlier call has found clean of them. It is bound as Read is.
func (s *Segment) Purged(ctx context.Context, purges tenant.Purges) ([]string, error) {
	var end int64
	s.mu.Lock()
	lanes := slices.Clone(s.refused)
	for _, l := range s.lanes {
		lanes = append(lanes, *l)
	}
	s.mu.Unlock()

	search, read := search{segment: s, passed: map[*rows.Handle]bool{}}, map[purgeID]bool{}
	for _, l := range lanes {
		end = max(end, l.last+1)
		open := slices.DeleteFunc(slices.Clone(purges.In(l.keys)), func(p tenant.Purge) bool {
			return !p.MayLieIn(l.keys, l.day.Start(), l.day.End()) || search.isFound(p)
		})
		for _, p := range open {
			read[idOf(p)] = true
		}
		if err := search.in(ctx, &l, open, purges); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range read {
		if !slices.Contains(search.found, id.tenant) {
			s.cleanTo[id] = max(s.cleanTo[id], end)
		}
	}
	return search.found, nil
}

// firstUnsearched returns the offset from which writes may have rows of any of some purges.
func (s *Segment) firstUnsearched(purges tenant.Purges) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := int64(math.MaxInt64)
	for _, p := range purges {
		from = min(from, s.cleanTo[idOf(p)])
	}
	return from
}

// search is one call of Purged.
type search struct {
	segment *Segment
	found   []string
	// passed has series that none of its purges selects.
	passed  map[*rows.Handle]bool
	scratch []byte
}

func (s *search) isFound(p tenant.Purge) bool { return slices.Contains(s.found, p.Tenant) }

// in searches one lane for the open ones among all the purges.
func (s *search) in(ctx context.Context, l *lane, open, all tenant.Purges) error {
	find := func(has func(tenant.Purge) bool) {
		for at := slices.IndexFunc(open, has); at >= 0; at = slices.IndexFunc(open, has) {
			s.found = append(s.found, open[at].Tenant)
			open = slices.DeleteFunc(open, s.isFound)
		}
	}
	if s.segment.Shipped { // it spells out series of which it has no row
		find(func(p tenant.Purge) bool { return p.Series != nil })
	}
	near := all.In(l.keys)
	for w := range l.writesFrom(s.segment.firstUnsearched(open)) {
		if pace.Yield(ctx); len(open) == 0 || ctx.Err() != nil {
			break
		}
		packed, err := s.segment.Read(w.Location, &s.scratch)
		if err != nil {
			find(func(tenant.Purge) bool { return true })
			break
		}
		batch := packed.Unpack()
		for row, series := range batch.Series {
			if !s.passes(series, near) {
				find(func(p tenant.Purge) bool {
					return p.Takes(batch.Times[row], batch.Extra(row)) && series.Tenant() == p.Tenant && p.Selects(series.Series())
				})
			}
		}
	}
	return ctx.Err()
}

// passes reports whether none of the purges on a series' keys selects it. It matches the labels only once.
func (s *search) passes(series *rows.Handle, purges tenant.Purges) bool {
	passes, judged := s.passed[series]
	if !judged {
		if len(s.passed) >= maxPassed {
			clear(s.passed)
		}
		passes = !slices.ContainsFunc(purges, func(p tenant.Purge) bool { return series.Tenant() == p.Tenant && p.Selects(series.Series()) })
		s.passed[series] = passes
	}
	return passes
}
