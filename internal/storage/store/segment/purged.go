package segment

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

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

// Purged returns the tenants of whose purges the segment has rows, or may have in a write that cannot be read. It is bound as Read is.
func (s *Segment) Purged(purges tenant.Purges) (found []string) {
	s.mu.Lock()
	lanes := slices.Clone(s.refused)
	for _, l := range s.lanes {
		lanes = append(lanes, *l)
	}
	s.mu.Unlock()

	var scratch []byte
	isFound := func(p tenant.Purge) bool { return slices.Contains(found, p.Tenant) }
	for _, l := range lanes {
		open := slices.DeleteFunc(slices.Clone(purges.In(l.keys)), func(p tenant.Purge) bool {
			return !p.MayLieIn(l.keys, l.day.Start(), l.day.End()) || isFound(p)
		})
		find := func(has func(tenant.Purge) bool) {
			for at := slices.IndexFunc(open, has); at >= 0; at = slices.IndexFunc(open, has) {
				found = append(found, open[at].Tenant)
				open = slices.DeleteFunc(open, isFound)
			}
		}
		if s.Shipped { // it spells out series of which it has no row
			find(func(p tenant.Purge) bool { return p.Series != nil })
		}
		for w := range l.writesFrom(0) {
			if len(open) == 0 {
				break
			}
			packed, err := s.Read(w.Location, &scratch)
			if err != nil {
				find(func(tenant.Purge) bool { return true })
				break
			}
			batch := packed.Unpack()
			for row, series := range batch.Series {
				find(func(p tenant.Purge) bool {
					return p.Takes(batch.Times[row], batch.Extra(row)) && series.Tenant() == p.Tenant && p.Selects(series.Series())
				})
			}
		}
	}
	return found
}
