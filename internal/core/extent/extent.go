package extent

import (
	"slices"
	"sort"
)

// Span says that every row that the writes IDs had in Keys is present.
type Span struct {
	Keys Range `json:"keys"`
	IDs  IDs   `json:"ids"`
}

// String returns the keys followed by the ids.
func (s Span) String() string { return s.Keys.String() + s.IDs.String() }

// Extent is a set of (key, write) pairs: for each key range, an exact set of writes.
type Extent struct {
	// spans are sorted and disjoint. None has an empty set of ids, and two that
	// touch have different sets. The empty extent is nil.
	spans []Span
}

// Of returns the extent that has ids over keys.
func Of(keys Range, ids IDs) Extent {
	if ids.IsEmpty() || keys.Last.Less(keys.First) {
		return Extent{}
	}
	return Extent{[]Span{{keys, ids}}}
}

// OfWrite returns the extent of one write over keys.
func OfWrite(keys Range, id WriteID) Extent { return Of(keys, IDs{}.Add(id)) }

// UnionAll returns the union of the extents. It pairs them off, so that many
// small ones cost n log n.
func UnionAll(extents ...Extent) Extent {
	switch len(extents) {
	case 0:
		return Extent{}
	case 1:
		return extents[0]
	}
	half := len(extents) / 2
	return UnionAll(extents[:half]...).Union(UnionAll(extents[half:]...))
}

// Spans returns the extent in key order.
func (e Extent) Spans() []Span { return slices.Clip(e.spans) }

// IsEmpty reports whether e has no write at any key.
func (e Extent) IsEmpty() bool { return len(e.spans) == 0 }

// Keys returns the keys at which e has any write.
func (e Extent) Keys() Ranges {
	var out Ranges
	for _, s := range e.spans {
		out = out.extend(s.Keys)
	}
	return out
}

// Hull returns the least range that covers e's keys. e must not be empty.
func (e Extent) Hull() Range {
	return Range{e.spans[0].Keys.First, e.spans[len(e.spans)-1].Keys.Last}
}

// IDs returns the writes that e has at any key.
func (e Extent) IDs() IDs {
	switch len(e.spans) {
	case 0:
		return IDs{}
	case 1:
		return e.spans[0].IDs
	}
	half := len(e.spans) / 2
	return Extent{e.spans[:half]}.IDs().Union(Extent{e.spans[half:]}.IDs())
}

// HasWrite reports whether e has the write over all of keys.
func (e Extent) HasWrite(keys Range, id WriteID) bool {
	for _, s := range e.within(keys) {
		if keys.First.Less(s.Keys.First) || !s.IDs.Has(id) {
			return false
		}
		if !s.Keys.Last.Less(keys.Last) {
			return true
		}
		keys.First = s.Keys.Last.Next()
	}
	return false
}

// Equal reports whether e and o are the same set.
func (e Extent) Equal(o Extent) bool {
	return sameSlice(e.spans, o.spans) || slices.EqualFunc(e.spans, o.spans, func(a, b Span) bool {
		return a.Keys == b.Keys && a.IDs.Equal(b.IDs)
	})
}

// Contains reports whether all of o is in e.
func (e Extent) Contains(o Extent) bool {
	if o.IsEmpty() || sameSlice(e.spans, o.spans) {
		return true
	}
	return sweep(e.within(o.Hull()), o.spans, func(_ Range, a, b IDs) bool { return a.Contains(b) })
}

// Overlaps reports whether e and o share a write at some key.
func (e Extent) Overlaps(o Extent) bool {
	if e.IsEmpty() || o.IsEmpty() {
		return false
	}
	return !sweep(e.within(o.Hull()), o.within(e.Hull()), func(_ Range, a, b IDs) bool { return !a.Overlaps(b) })
}

// Union returns what is in e or o.
func (e Extent) Union(o Extent) Extent {
	switch {
	case e.Contains(o):
		return e
	case e.IsEmpty():
		return o
	}
	// Only the spans that o reaches can change, and only their neighbours can join them.
	from, to := e.window(o.Hull())
	from, to = max(from-1, 0), min(to+1, len(e.spans))
	out := append(make([]Span, 0, max(len(e.spans), len(e.spans)-(to-from)+len(o.spans))), e.spans[:from]...)
	return Extent{append(combine(out, e.spans[from:to], o.spans, IDs.Union).spans, e.spans[to:]...)}
}

// Subtract returns what is in e but not in o.
func (e Extent) Subtract(o Extent) Extent {
	switch {
	case o.Contains(e):
		return Extent{}
	case !e.Overlaps(o):
		return e
	}
	return combine(nil, e.spans, o.within(e.Hull()), IDs.Subtract)
}

// Intersect returns what is in both e and o.
func (e Extent) Intersect(o Extent) Extent {
	switch {
	case o.Contains(e):
		return e
	case o.IsEmpty():
		return o
	}
	return combine(nil, e.within(o.Hull()), o.within(e.Hull()), IDs.Intersect)
}

// Clip returns the share of e inside keys.
func (e Extent) Clip(keys Range) Extent {
	spans := e.within(keys)
	if len(spans) == 0 {
		return Extent{}
	}
	if !keys.Covers(Extent{spans}.Hull()) {
		spans = slices.Clone(spans)
		first, last := &spans[0].Keys, &spans[len(spans)-1].Keys
		first.First, last.Last = maxKey(first.First, keys.First), minKey(last.Last, keys.Last)
	}
	return Extent{spans}
}

// ClipTo returns the share of e inside keys.
func (e Extent) ClipTo(keys Ranges) Extent {
	if len(keys) == 1 {
		return e.Clip(keys[0])
	}
	var out []Span
	for _, r := range keys {
		for _, s := range e.within(r) {
			s.Keys, _ = s.Keys.Intersect(r)
			out = extendSpans(out, s)
		}
	}
	return Extent{out}
}

// Without returns the share of e outside keys.
func (e Extent) Without(keys Range) Extent {
	if len(e.within(keys)) == 0 {
		return e
	}
	return e.ClipTo(Ranges{keys}.complement())
}

// WithoutIDs returns e less the given writes, at every key.
func (e Extent) WithoutIDs(ids IDs) Extent { return e.Subtract(Of(All, ids)) }

// String lists the spans. The empty extent is "none".
func (e Extent) String() string { return join(e.spans, " ") }

// within returns the spans that overlap keys, whole.
func (e Extent) within(keys Range) []Span {
	from, to := e.window(keys)
	return e.spans[from:to]
}

// window returns where those spans begin and end.
func (e Extent) window(keys Range) (from, to int) {
	from = sort.Search(len(e.spans), func(i int) bool { return !e.spans[i].Keys.Last.Less(keys.First) })
	rest := e.spans[from:]
	return from, from + sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys.First) })
}

// extendSpans adds s, which lies after the last span, in place.
func extendSpans(spans []Span, s Span) []Span {
	if s.IDs.IsEmpty() {
		return spans
	}
	if n := len(spans); n > 0 && spans[n-1].Keys.touches(s.Keys) && spans[n-1].IDs.Equal(s.IDs) {
		spans[n-1].Keys.Last = s.Keys.Last
		return spans
	}
	return append(spans, s)
}

// combine applies op to the ids of a and b at every key, and adds the result to out, which must be nil if both can be empty.
func combine(out, a, b []Span, op func(IDs, IDs) IDs) Extent {
	sweep(a, b, func(keys Range, x, y IDs) bool {
		out = extendSpans(out, Span{keys, op(x, y)})
		return true
	})
	return Extent{out}
}

// sweep visits, in order, each range on which both a and b are constant and not
// both empty. It stops, and returns false, when visit does.
func sweep(a, b []Span, visit func(keys Range, inA, inB IDs) bool) bool {
	var at Key // every key before it has been visited
	for len(a)+len(b) > 0 {
		inA, lastA := idsAt(a, at)
		inB, lastB := idsAt(b, at)
		last := minKey(lastA, lastB)
		if (!inA.IsEmpty() || !inB.IsEmpty()) && !visit(Range{at, last}, inA, inB) {
			return false
		}
		if len(a) > 0 && a[0].Keys.Last == last {
			a = a[1:]
		}
		if len(b) > 0 && b[0].Keys.Last == last {
			b = b[1:]
		}
		at = last.Next()
	}
	return true
}

// idsAt returns the ids at k and the last key up to which they stay the same.
// No span ends before k.
func idsAt(spans []Span, k Key) (IDs, Key) {
	switch {
	case len(spans) == 0:
		return IDs{}, All.Last
	case k.Less(spans[0].Keys.First):
		return IDs{}, spans[0].Keys.First.Prev()
	}
	return spans[0].IDs, spans[0].Keys.Last
}

// Tally counts, up to three, how many of some extents have each write. The zero value has counted none.
type Tally struct {
	// Once is what at least one of them has, Twice what at least two have, and so on. Each contains the next.
	Once, Twice, Thrice Extent
}

// Add counts one more extent.
func (t *Tally) Add(e Extent) {
	t.Thrice = t.Thrice.Union(t.Twice.Intersect(e))
	t.Twice = t.Twice.Union(t.Once.Intersect(e))
	t.Once = t.Once.Union(e)
}

// AtLeast returns what n or more of the extents have, for n from 1 to 3.
func (t *Tally) AtLeast(n int) Extent { return [...]Extent{t.Once, t.Twice, t.Thrice}[n-1] }
