package query

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// coverage is an extent for each of some days. The days ascend, and no extent is
// empty. Values are immutable.
type coverage []dayExtent

type dayExtent struct {
	_      struct{} `cbor:",toarray"`
	Day    extent.Day
	Extent extent.Extent
}

// with returns c and a later day.
func (c coverage) with(day extent.Day, e extent.Extent) coverage {
	if e.IsEmpty() {
		return c
	}
	return append(c, dayExtent{Day: day, Extent: e})
}

func (c coverage) on(day extent.Day) extent.Extent {
	if i, ok := slices.BinarySearchFunc(c, day, func(d dayExtent, day extent.Day) int { return cmp.Compare(d.Day, day) }); ok {
		return c[i].Extent
	}
	return extent.Extent{}
}

// apply returns c with each day's extent replaced by f's.
func (c coverage) apply(f func(extent.Day, extent.Extent) extent.Extent) coverage {
	var out coverage
	for _, d := range c {
		out = out.with(d.Day, f(d.Day, d.Extent))
	}
	return out
}

func (c coverage) subtract(o coverage) coverage {
	return c.apply(func(day extent.Day, e extent.Extent) extent.Extent { return e.Subtract(o.on(day)) })
}

func (c coverage) intersect(o coverage) coverage {
	return c.apply(func(day extent.Day, e extent.Extent) extent.Extent { return e.Intersect(o.on(day)) })
}

func (c coverage) clip(keys extent.Range) coverage {
	return c.apply(func(_ extent.Day, e extent.Extent) extent.Extent { return e.Clip(keys) })
}

func (c coverage) without(keys extent.Range) coverage {
	return c.apply(func(_ extent.Day, e extent.Extent) extent.Extent { return e.Without(keys) })
}

// since drops the days before the given one.
func (c coverage) since(day extent.Day) coverage {
	for len(c) > 0 && c[0].Day < day {
		c = c[1:]
	}
	return c
}

func (c coverage) overlaps(o coverage) bool {
	return slices.ContainsFunc(c, func(d dayExtent) bool { return d.Extent.Overlaps(o.on(d.Day)) })
}

func (c coverage) keys() extent.Ranges {
	var keys extent.Ranges
	for _, d := range c {
		keys = keys.Union(d.Extent.Keys())
	}
	return keys
}

// writes counts the writes that c has at any key.
func (c coverage) writes() (n int64) {
	for _, d := range c {
		n += d.Extent.IDs().Count()
	}
	return n
}

// combine calls f for each day of any of the coverages, with that day's extent in each.
func combine(all []coverage, f func(...extent.Extent) extent.Extent) coverage {
	var days []extent.Day
	for _, c := range all {
		for _, d := range c {
			days = append(days, d.Day)
		}
	}
	slices.Sort(days)
	var out coverage
	for _, day := range slices.Compact(days) {
		extents := make([]extent.Extent, len(all))
		for i, c := range all {
			extents[i] = c.on(day)
		}
		out = out.with(day, f(extents...))
	}
	return out
}

func union(all ...coverage) coverage { return combine(all, extent.UnionAll) }

// upTo returns every key up to and including last.
func upTo(last extent.Key) extent.Range { return extent.Range{Last: last} }
