package extent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// SlotMillis is the grain of time bounds.
const SlotMillis = 15 * 60 * 1000

// anySlot stands for bounds too wide to list. It matches every time.
const anySlot = math.MinInt64

// Times says roughly when the rows of one day's writes lie: per stream and
// 15-minute slot, the lowest and highest Seq that has rows there. It only grows,
// so merging is always safe.
//
// A slot also speaks for the ids between its lowest and highest. Whoever adds a
// write to an extent must therefore add that write's bounds to the Times beside it.
type Times struct {
	streams []streamTimes // sorted by stream; nil if empty
}

type streamTimes struct {
	stream StreamID
	slots  []slot // sorted by index; never empty
}

type slot struct {
	index       int64 // slots since 1970, or anySlot
	first, last uint32
}

func slotOf(ms int64) int64 { return floorDiv(ms, SlotMillis) }

func findStream(streams []streamTimes, id StreamID) (int, bool) {
	return slices.BinarySearchFunc(streams, id, func(s streamTimes, id StreamID) int { return cmp.Compare(s.stream, id) })
}

// IsEmpty reports whether t bounds no write.
func (t Times) IsEmpty() bool { return len(t.streams) == 0 }

// Equal reports whether t and o record the same bounds.
func (t Times) Equal(o Times) bool {
	return slices.EqualFunc(t.streams, o.streams, func(a, b streamTimes) bool {
		return a.stream == b.stream && slices.Equal(a.slots, b.slots)
	})
}

// With returns t, and that ids have rows from minT to maxT.
func (t Times) With(ids IDs, minT, maxT int64) Times {
	b := TimesBuilder{built: t}
	for _, r := range ids.runs {
		b.AddRun(r, minT, maxT)
	}
	return b.Build()
}

// Union returns the bounds of both t and o.
func (t Times) Union(o Times) Times {
	if t.IsEmpty() {
		return o
	}
	var out []streamTimes
	var copied, at int // places in t.streams
	for i, st := range o.streams {
		skipped, found := findStream(t.streams[at:], st.stream)
		at += skipped
		next := at
		if found {
			own := t.streams[at].slots
			if st.slots, next = unionOfSlots(own, st.slots), at+1; sameSlice(st.slots, own) {
				continue
			}
		}
		if out == nil {
			out = make([]streamTimes, 0, len(t.streams)+len(o.streams)-i)
		}
		out, copied = append(append(out, t.streams[copied:at]...), st), next
	}
	if out == nil {
		return t
	}
	return Times{append(out, t.streams[copied:]...)}
}

// unionOfSlots returns own itself if more adds nothing to it.
func unionOfSlots(own, more []slot) []slot {
	if sameSlice(own, more) {
		return own
	}
	all, at := own, 0
	for _, s := range more {
		for at < len(all) && all[at].index < s.index {
			at++
		}
		found := at < len(all) && all[at].index == s.index
		if found {
			if s = s.widenedBy(all[at]); s == all[at] {
				continue
			}
		}
		if sameSlice(all, own) {
			all = slices.Clone(own)
		}
		if found {
			all[at] = s
		} else {
			all = slices.Insert(all, at, s)
		}
	}
	return all
}

func (s slot) widenedBy(o slot) slot {
	return slot{s.index, min(s.first, o.first), max(s.last, o.last)}
}

// Only returns the bounds of the streams that appear in ids.
func (t Times) Only(ids IDs) Times {
	var out []streamTimes
	for i, r := range ids.runs {
		if i > 0 && ids.runs[i-1].Stream == r.Stream {
			continue
		}
		if at, ok := findStream(t.streams, r.Stream); ok {
			out = append(slices.Grow(out, min(len(ids.runs)-i, len(t.streams)-at)), t.streams[at])
		}
	}
	return Times{out}
}

// during returns the ids that may have rows in the slots from lo to hi.
func (t Times) during(lo, hi int64) IDs {
	var runs []Run
	for _, st := range t.streams {
		for _, s := range st.slots {
			if s.index != anySlot && (s.index < lo || hi < s.index) {
				continue
			}
			// Later slots nearly always continue the run, which spares the sort.
			r := Run{st.stream, s.first, s.last}
			if n := len(runs); n > 0 && runs[n-1].First <= r.First {
				runs = extendRuns(runs, r)
			} else {
				runs = append(runs, r)
			}
		}
	}
	return IDsOf(runs...)
}

// bounded returns the ids that t says anything about.
func (t Times) bounded() IDs { return t.during(math.MinInt64, math.MaxInt64) }

// String lists each slot's start with its ids.
func (t Times) String() string {
	var b []byte
	for _, st := range t.streams {
		for _, s := range st.slots {
			when := "any"
			if s.index != anySlot {
				when = time.UnixMilli(s.index * SlotMillis).UTC().Format("2006-01-02T15:04")
			}
			b = fmt.Appendf(b, " %v@%s", Run{st.stream, s.first, s.last}, when)
		}
	}
	if b == nil {
		return "none"
	}
	return string(b[1:])
}

// TimesBuilder is a mutable Times. The zero value is empty. It may go on being
// used after Build, and copies only the streams that then change. It is not safe
// for concurrent use.
type TimesBuilder struct {
	built Times
	// own runs parallel to built.streams and marks the slots that no Times
	// shares. It is nil while the list of streams itself is shared.
	own []bool
}

// Add records that the write has rows from minT to maxT.
func (b *TimesBuilder) Add(id WriteID, minT, maxT int64) {
	b.AddRun(Run{id.Stream, id.Seq, id.Seq}, minT, maxT)
}

// Merge records everything in t.
func (b *TimesBuilder) Merge(t Times) { b.built = b.Build().Union(t) }

// Build returns what has been recorded so far.
func (b *TimesBuilder) Build() Times {
	b.own = nil
	return b.built
}

// SameSlot reports whether time bounds cannot tell two times apart.
func SameSlot(a, b int64) bool { return slotOf(a) == slotOf(b) }

// AddRun is Add for each write of a run.
func (b *TimesBuilder) AddRun(r Run, minT, maxT int64) {
	switch {
	case maxT < minT:
	case slotOf(maxT)-slotOf(minT) >= dayMillis/SlotMillis:
		b.add(r.Stream, slot{anySlot, r.First, r.Last})
	default:
		for index := slotOf(minT); index <= slotOf(maxT); index++ {
			b.add(r.Stream, slot{index, r.First, r.Last})
		}
	}
}

func (b *TimesBuilder) add(stream StreamID, s slot) {
	at, ok := findStream(b.built.streams, stream)
	if !ok {
		b.ownStreams()
		b.built.streams = slices.Insert(b.built.streams, at, streamTimes{stream, []slot{s}})
		b.own = slices.Insert(b.own, at, true)
		return
	}
	slots := b.built.streams[at].slots
	i, ok := slices.BinarySearchFunc(slots, s.index, func(s slot, index int64) int { return cmp.Compare(s.index, index) })
	if ok {
		if s = s.widenedBy(slots[i]); s == slots[i] {
			return
		}
	}
	if b.ownStreams(); !b.own[at] {
		slots, b.own[at] = slices.Clone(slots), true
	}
	if ok {
		slots[i] = s
	} else {
		slots = slices.Insert(slots, i, s)
	}
	b.built.streams[at].slots = slots
}

func (b *TimesBuilder) ownStreams() {
	if b.own == nil {
		b.built.streams = slices.Clone(b.built.streams)
		b.own = make([]bool, len(b.built.streams))
	}
}

// AllDay returns writes with the bounds that are always right: any time of their day.
// They take a hundredth of the room of exact ones.
func AllDay(writes Extent) Known {
	return Known{Extent: writes, Times: Times{}.With(writes.IDs(), math.MinInt64, math.MaxInt64)}
}

// IsAllDay reports whether t has no bounds but those of AllDay.
func (t Times) IsAllDay() bool {
	return !slices.ContainsFunc(t.streams, func(st streamTimes) bool { return st.slots[len(st.slots)-1].index != anySlot })
}
