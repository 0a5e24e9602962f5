package extent

import (
	"cmp"
	"slices"
)

// Period is the times from MinTime to MaxTime, inclusive.
type Period struct{ MinTime, MaxTime int64 }

// Periods are sorted, and do not touch.
type Periods []Period

// Periods returns the times within day at which the writes in of may have rows.
func (k Known) Periods(of Extent, day Day) (periods Periods) {
	ids, allDay := of.IDs(), Periods{{day.Start(), day.End()}}
	times := k.Times.Only(ids)
	if !times.bounded().Contains(ids) {
		return allDay
	}
	var slots []int64
	for _, st := range times.streams {
		for _, s := range st.slots {
			if !ids.Overlaps(IDs{[]Run{{st.stream, s.first, s.last}}}) {
				continue
			}
			if s.index < slotOf(day.Start()) || slotOf(day.End()) < s.index {
				return allDay
			}
			slots = append(slots, s.index)
		}
	}
	slices.Sort(slots)
	for _, index := range slots {
		p := Period{index * SlotMillis, (index+1)*SlotMillis - 1}
		if last := len(periods) - 1; last >= 0 && periods[last].MaxTime+1 >= p.MinTime {
			periods[last].MaxTime = p.MaxTime
		} else {
			periods = append(periods, p)
		}
	}
	return periods
}

// Union returns the times that lie in either.
func (ps Periods) Union(others Periods) (union Periods) {
	all := slices.Concat(ps, others)
	slices.SortFunc(all, func(a, b Period) int { return cmp.Compare(a.MinTime, b.MinTime) })
	for _, p := range all {
		if last := len(union) - 1; last >= 0 && union[last].MaxTime+1 >= p.MinTime {
			union[last].MaxTime = max(union[last].MaxTime, p.MaxTime)
		} else {
			union = append(union, p)
		}
	}
	return union
}

// ShareOf returns the fraction of the times from minT to maxT that lie in the periods.
func (ps Periods) ShareOf(minT, maxT int64) float64 {
	var inside int64
	for _, p := range ps {
		inside += max(min(p.MaxTime, maxT)-max(p.MinTime, minT)+1, 0)
	}
	return float64(inside) / float64(maxT-minT+1)
}

// Overlaps reports whether any time lies in both.
func (ps Periods) Overlaps(others Periods) bool {
	return slices.ContainsFunc(ps, func(p Period) bool { return others.ShareOf(p.MinTime, p.MaxTime) > 0 })
}

// Remove returns the periods less the times of another, which is not empty. It overwrites ps.
func (ps Periods) Remove(gone Period) Periods {
	for i, p := range slices.Backward(ps) {
		if p.MaxTime < gone.MinTime || gone.MaxTime < p.MinTime {
			continue
		}
		left := make(Periods, 0, 2)
		if p.MinTime < gone.MinTime {
			left = append(left, Period{p.MinTime, gone.MinTime - 1})
		}
		if gone.MaxTime < p.MaxTime {
			left = append(left, Period{gone.MaxTime + 1, p.MaxTime})
		}
		ps = slices.Replace(ps, i, i+1, left...)
	}
	return ps
}
