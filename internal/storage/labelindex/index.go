// Package labelindex maps labels to the keys of the series that have them.
//
// Closed days have label files (package labelfile), which an Archive keeps and a Builder
// writes. Other rows have an Index in memory, filled by the queries that use it. That
// narrows a read and matches nothing: it may name keys that do not match, and the
// reader checks each series that it finds. What it must never do is omit one, so
// it records the extent whose series it has seen, and may be used only for rows
// within that extent. A merge or a split changes no extent, and so costs nothing.
package labelindex

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

// Estimates of the memory that each thing takes, spare capacity included.
const (
	indexBytes, seriesBytes, labelBytes, valueBytes, postingBytes = 512, 58, 256, 88, 5
)

// chunkSeries are added at a time, so that others get their turn in between.
const chunkSeries = 256

// Scope is the series that one index is for.
type Scope struct {
	Tenant string
	Day    extent.Day
	Keys   extent.Range
}

func (s Scope) contains(series *rows.Series) bool {
	return s.Keys.Contains(series.Key) && series.Tenant == s.Tenant
}

// seriesID is a position in Index.keys.
type seriesID = uint32

// Index is an inverted index of one Scope. It is safe for concurrent use.
type Index struct {
	scope   Scope
	bytes   atomic.Int64
	filling atomic.Bool
	// following lets one caller at a time read a head, so that the others find its work done.
	following sync.Mutex

	mu sync.RWMutex
	// size is what bytes will be when the lock is next released.
	size int64
	keys []extent.Key
	// prints has a second hash of each series' labels, since two may share a key.
	prints []uint64
	// ids finds the first series with each slot, and clashes has the prints of any others.
	ids     map[uint64]seriesID
	clashes map[uint64]extent.Key
	labels  map[string]*label
	// covered is the writes whose every series in scope has been added.
	covered extent.Extent
	// heads holds the cursor up to which each head's series have been added.
	heads map[weak.Pointer[head.Head]]int
}

// label is the values of one label name, each with the ascending ids of its series.
type label struct {
	values   []string
	postings [][]seriesID
	position map[string]int32
	series   int // in all the postings
}

func newIndex(scope Scope) *Index {
	x := &Index{
		scope: scope, size: indexBytes, ids: map[uint64]seriesID{}, clashes: map[uint64]extent.Key{},
		labels: map[string]*label{}, heads: map[weak.Pointer[head.Head]]int{},
	}
	x.bytes.Store(indexBytes)
	return x
}

// Bytes estimates the memory that the index takes.
func (x *Index) Bytes() int64 { return x.bytes.Load() }

// Covers reports whether the index has every series that has rows in e.
func (x *Index) Covers(e extent.Extent) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.covered.Contains(e.Clip(x.scope.Keys))
}

// Fill extends the index to cover e. The function must Add every series with rows
// in e, or return false. Fill does nothing while another one runs.
func (x *Index) Fill(e extent.Extent, addAll func() bool) {
	if !x.filling.CompareAndSwap(false, true) {
		return
	}
	defer x.filling.Store(false)
	if addAll() {
		x.cover(e)
	}
}

func (x *Index) cover(e extent.Extent) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.covered = x.covered.Union(e.Clip(x.scope.Keys))
}

// Follow adds the series that have come to a head since the last call for it, and
// then covers e, which the head must have held before the call. If there are more
// than most, it reports false and does neither.
func (x *Index) Follow(h *head.Head, e extent.Extent, most int) bool {
	x.following.Lock()
	defer x.following.Unlock()
	ref := weak.Make(h)
	x.mu.RLock()
	cursor, followed := x.heads[ref]
	x.mu.RUnlock()
	series, next := h.SeriesSince(cursor, x.scope.Keys)
	if len(series) > most {
		return false
	}
	x.Add(series)
	x.cover(e)
	x.mu.Lock()
	defer x.mu.Unlock()
	if !followed {
		maps.DeleteFunc(x.heads, func(old weak.Pointer[head.Head], _ int) bool { return old.Value() == nil })
	}
	x.heads[ref] = max(x.heads[ref], next)
	return true
}

// Filling reports whether a Fill is running, for which Follow might have to wait.
func (x *Index) Filling() bool { return x.filling.Load() }

// Follows reports whether Follow has taken in any of a head.
func (x *Index) Follows(h *head.Head) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	_, followed := x.heads[weak.Make(h)]
	return followed
}

// Len returns the number of series.
func (x *Index) Len() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.keys)
}

// Add indexes those of the series that are in scope and new.
func (x *Index) Add(series []*rows.Series) {
	for chunk := range slices.Chunk(series, chunkSeries) {
		unseen := x.unseen(chunk)
		if len(unseen) == 0 {
			continue
		}
		x.mu.Lock()
		for _, s := range unseen {
			if id, fresh := x.insert(identityOf(s)); fresh {
				for name, value := range rows.AllLabels(s.Labels) {
					x.post(x.place(name, value), id)
				}
			}
		}
		x.unlock()
	}
}

// unlock ends a change, and publishes the index's size.
func (x *Index) unlock() {
	x.bytes.Store(x.size)
	x.mu.Unlock()
}

// unseen does under the shared lock what is most of the work once the index is warm.
func (x *Index) unseen(series []*rows.Series) (fresh []*rows.Series) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, s := range series {
		if x.scope.contains(s) && !x.has(identityOf(s)) {
			fresh = append(fresh, s)
		}
	}
	return fresh
}

// identity tells a tenant's series apart.
type identity struct {
	key   extent.Key
	print uint64
}

func identityOf(s *rows.Series) identity { return identity{s.Key, xxh3.HashStringSeed(s.Labels, 1)} }

func slot(key extent.Key) uint64 { return key.Hi ^ key.Lo }

func (x *Index) has(s identity) bool {
	first, taken := x.ids[slot(s.key)]
	return taken && x.hasAt(first, s)
}

// hasAt is has, given the first series with the same slot.
func (x *Index) hasAt(first seriesID, s identity) bool {
	key, clashed := x.clashes[s.print]
	return (x.prints[first] == s.print && x.keys[first] == s.key) || (clashed && key == s.key)
}

// IsOnly reports whether s is in the index, and no other series there has its key.
// The tenant's rows at that key, in any extent that the index covers, are then those of s.
func (x *Index) IsOnly(s *rows.Series) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.clashes) == 0 && s.Tenant == x.scope.Tenant && x.has(identityOf(s))
}

// insert gives a series an id, unless it has one. The caller must then post its labels.
func (x *Index) insert(s identity) (id seriesID, fresh bool) {
	id = seriesID(len(x.keys))
	switch first, taken := x.ids[slot(s.key)]; {
	case !taken:
		x.ids[slot(s.key)] = id
	case x.hasAt(first, s):
		return 0, false
	default:
		x.clashes[s.print] = s.key
	}
	x.keys, x.prints = append(x.keys, s.key), append(x.prints, s.print)
	x.size += seriesBytes
	return id, true
}

// place is where the postings of one value are.
type place struct {
	label *label
	at    int32
}

// place finds a label's value, or adds it.
func (x *Index) place(name, value string) place {
	l := x.labels[name]
	if l == nil {
		l = &label{position: map[string]int32{}}
		x.labels[strings.Clone(name)] = l
		x.size += labelBytes + int64(len(name))
	}
	at, ok := l.position[value]
	if !ok {
		at, value = int32(len(l.values)), strings.Clone(value)
		l.values, l.postings, l.position[value] = append(l.values, value), append(l.postings, nil), at
		x.size += valueBytes + int64(len(value))
	}
	return place{l, at}
}

func (x *Index) post(p place, id seriesID) {
	p.label.postings[p.at] = append(p.label.postings[p.at], id)
	p.label.series++
	x.size += postingBytes
}
