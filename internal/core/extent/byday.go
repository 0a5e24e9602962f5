package extent

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// ByDay is an extent for each of some days. The days ascend, and no extent is
// empty. Values are immutable.
type ByDay []DayExtent

// DayExtent is some writes of one day.
type DayExtent struct {
	_      struct{} `cbor:",toarray"`
	Day    Day
	Extent Extent
}

// With returns c and a later day.
func (c ByDay) With(day Day, e Extent) ByDay {
	if e.IsEmpty() {
		return c
	}
	return append(c, DayExtent{Day: day, Extent: e})
}

// On returns one day's extent.
func (c ByDay) On(day Day) Extent {
	if i, ok := slices.BinarySearchFunc(c, day, func(d DayExtent, day Day) int { return cmp.Compare(d.Day, day) }); ok {
		return c[i].Extent
	}
	return Extent{}
}

// Apply returns c with each day's extent replaced by f's.
func (c ByDay) Apply(f func(Day, Extent) Extent) ByDay {
	var out ByDay
	for i, d := range c {
		if e := f(d.Day, d.Extent); !e.IsEmpty() {
			if i > 0 && len(out) == i { // most likely no day will be left out
				out = slices.Grow(out, len(c)-i)
			}
			out = out.With(d.Day, e)
		}
	}
	return out
}

// Subtract returns what is in c and not in o.
func (c ByDay) Subtract(o ByDay) ByDay {
	if sameSlice(c, o) {
		return nil
	}
	return c.Apply(func(day Day, e Extent) Extent { return e.Subtract(o.skipTo(day)) })
}

// skipTo is On for days that are asked for in order. It drops the earlier ones.
func (c *ByDay) skipTo(day Day) Extent {
	if *c = c.Since(day); len(*c) > 0 && (*c)[0].Day == day {
		return (*c)[0].Extent
	}
	return Extent{}
}

// Intersect returns what is in both.
func (c ByDay) Intersect(o ByDay) ByDay {
	return c.Apply(func(day Day, e Extent) Extent { return e.Intersect(o.skipTo(day)) })
}

// Clip returns c on the given keys.
func (c ByDay) Clip(keys Range) ByDay {
	return c.Apply(func(_ Day, e Extent) Extent { return e.Clip(keys) })
}

// Without returns c on all other keys.
func (c ByDay) Without(keys Range) ByDay {
	return c.Apply(func(_ Day, e Extent) Extent { return e.Without(keys) })
}

// Since drops the days before the given one.
func (c ByDay) Since(day Day) ByDay {
	for len(c) > 0 && c[0].Day < day {
		c = c[1:]
	}
	return c
}

// Overlaps reports whether c and o share a write at some key.
func (c ByDay) Overlaps(o ByDay) bool {
	return slices.ContainsFunc(c, func(d DayExtent) bool { return d.Extent.Overlaps(o.On(d.Day)) })
}

// Keys returns the keys at which c has a write on any day.
func (c ByDay) Keys() Ranges {
	var keys Ranges
	for _, d := range c {
		keys = keys.Union(d.Extent.Keys())
	}
	return keys
}

// Writes counts the writes that c has at any key.
func (c ByDay) Writes() (n int64) {
	for _, d := range c {
		n += d.Extent.IDs().Count()
	}
	return n
}

// Combine calls f for each day of any of the values, with that day's extent in each.
func Combine(all []ByDay, f func(...Extent) Extent) ByDay {
	var out ByDay
	rest, extents := slices.Clone(all), make([]Extent, len(all))
	for {
		day, longest := MaxDay+1, 0
		for _, c := range rest {
			if len(c) > 0 {
				day, longest = min(day, c[0].Day), max(longest, len(c))
			}
		}
		if longest == 0 {
			return out
		}
		for i, c := range rest {
			if extents[i] = (Extent{}); len(c) > 0 && c[0].Day == day {
				extents[i], rest[i] = c[0].Extent, c[1:]
			}
		}
		if e := f(extents...); !e.IsEmpty() {
			out = slices.Grow(out, longest).With(day, e)
		}
	}
}

// UnionByDay returns what is in any of the values.
func UnionByDay(all ...ByDay) ByDay { return Combine(all, UnionAll) }

// UpTo returns every key up to and including last.
func UpTo(last Key) Range { return Range{Last: last} }

// ClipTo returns c on the given keys.
func (c ByDay) ClipTo(keys Ranges) ByDay {
	return c.Apply(func(_ Day, e Extent) Extent { return e.ClipTo(keys) })
}

// Before drops the given day and all later ones.
func (c ByDay) Before(day Day) ByDay { return slices.Clip(c[:len(c)-len(c.Since(day))]) }

// Digest returns a hash that is equal for equal values.
func (c ByDay) Digest() Digest {
	var hash xxh3.Hasher
	buf := make([]byte, 0, 512)
	for _, d := range c {
		buf = d.Extent.Append(binary.AppendVarint(buf[:0], int64(d.Day)))
		_, _ = hash.Write(buf) // it cannot fail
	}
	return hash.Sum128().Bytes()
}
