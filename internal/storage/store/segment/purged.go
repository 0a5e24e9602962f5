package segment

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Purged returns those of the purges of which the segment has rows, or may have in a write that cannot be read. It is bound as Read is.
func (s *Segment) Purged(purges tenant.Purges) (found tenant.Purges) {
	var lanes []lane
	s.mu.Lock()
	for _, l := range s.lanes {
		lanes = append(lanes, *l)
	}
	s.mu.Unlock()

	var scratch []byte
	for _, l := range lanes {
		open := slices.DeleteFunc(slices.Clone(purges.In(l.keys)), func(p tenant.Purge) bool {
			return !p.MayLieIn(l.keys, l.day.Start(), l.day.End()) || slices.Contains(found, p)
		})
		if s.Shipped { // it spells out series of which it has no row
			found = append(found, slices.DeleteFunc(slices.Clone(open), func(p tenant.Purge) bool { return p.Series == nil })...)
			open = slices.DeleteFunc(open, func(p tenant.Purge) bool { return p.Series != nil })
		}
		for i := 0; i < len(l.writes) && len(open) > 0; i++ {
			packed, err := s.Read(l.writes[i].place(), &scratch)
			if err != nil {
				found = append(found, open...)
				break
			}
			batch := packed.Unpack()
			for row, series := range batch.Series {
				covers := func(p tenant.Purge) bool {
					return p.Takes(batch.Times[row], batch.Extra(row)) && series.Tenant() == p.Tenant && p.Selects(series.Series())
				}
				if at := slices.IndexFunc(open, covers); at >= 0 {
					found = append(found, open[at])
					open = slices.Delete(open, at, at+1)
				}
			}
		}
	}
	return found
}
