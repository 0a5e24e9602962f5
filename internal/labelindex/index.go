// Package labelindex maps labels to the keys of the series that have them.
//
// An index lives only in memory and is filled by the queries that use it. It
// narrows a read and decides nothing: it may name keys that do not match, and the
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

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/head"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// Estimates of the memory that each thing takes, spare capacity included.
const (
	indexBytes, seriesBytes, labelBytes, valueBytes, postingBytes = 512, 48, 256, 88, 5
)

// Scope is the series that one index is for.
type Scope struct {
	Tenant string
	Day    extent.Day
	Keys   extent.Range
}

// seriesID is a position in Index.keys.
type seriesID = uint32

// Index is an inverted index of one Scope. It is safe for concurrent use.
type Index struct {
	scope   Scope
	bytes   atomic.Int64
	filling atomic.Bool

	mu   sync.RWMutex
	keys []extent.Key
	// ids finds a series by a second hash of its labels, since two may share a key.
	ids    map[uint64]seriesID
	labels map[string]*label
	// covered is the writes whose every series in scope has been added.
	covered extent.Extent
	// heads holds how many of each head's series have been added.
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
	x := &Index{scope: scope, ids: map[uint64]seriesID{}, labels: map[string]*label{}, heads: map[weak.Pointer[head.Head]]int{}}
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

// Follow adds a head's series, and notes how far it got for CatchUp.
func (x *Index) Follow(h *head.Head) {
	count := h.Len()
	x.Add(h.SeriesIn(x.scope.Keys))
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.heads, func(old weak.Pointer[head.Head], _ int) bool { return old.Value() == nil })
	x.heads[weak.Make(h)] = count
}

// CatchUp adds the series that are new in a head, and then covers e, which the
// head must have held before the call. It reports false unless the head was followed.
func (x *Index) CatchUp(h *head.Head, e extent.Extent) bool {
	ref, count := weak.Make(h), h.Len()
	x.mu.RLock()
	added, followed := x.heads[ref]
	size := len(x.keys)
	x.mu.RUnlock()
	switch {
	case !followed:
		return false
	case count-added > size: // most of the new series are out of scope
		x.Follow(h)
	case count > added:
		series, count := h.SeriesSince(added)
		x.Add(series)
		x.mu.Lock()
		x.heads[ref] = max(x.heads[ref], count)
		x.mu.Unlock()
	}
	x.cover(e)
	return true
}

// Add indexes those of the series that are in scope and new.
func (x *Index) Add(series []*rows.Series) {
	// Searches get their turn between chunks.
	const chunk = 1024
	for fresh := range slices.Chunk(x.unseen(series), chunk) {
		x.mu.Lock()
		for _, s := range fresh {
			if !x.has(s) {
				x.bytes.Add(x.insert(s))
			}
		}
		x.mu.Unlock()
	}
}

// unseen does under the shared lock what is most of the work once the index is warm.
func (x *Index) unseen(series []*rows.Series) (fresh []*rows.Series) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, s := range series {
		if x.scope.Keys.Contains(s.Key) && s.Tenant == x.scope.Tenant && !x.has(s) {
			fresh = append(fresh, s)
		}
	}
	return fresh
}

func fingerprint(s *rows.Series) uint64 { return xxh3.HashStringSeed(s.Labels, 1) }

func (x *Index) has(s *rows.Series) bool {
	id, ok := x.ids[fingerprint(s)]
	return ok && x.keys[id] == s.Key
}

func (x *Index) insert(s *rows.Series) (grown int64) {
	id := seriesID(len(x.keys))
	x.keys, x.ids[fingerprint(s)] = append(x.keys, s.Key), id
	grown = seriesBytes
	for name, value := range rows.AllLabels(s.Labels) {
		l := x.labels[name]
		if l == nil {
			l = &label{position: map[string]int32{}}
			x.labels[strings.Clone(name)] = l
			grown += labelBytes + int64(len(name))
		}
		at, ok := l.position[value]
		if !ok {
			at, value = int32(len(l.values)), strings.Clone(value)
			l.values, l.postings, l.position[value] = append(l.values, value), append(l.postings, nil), at
			grown += valueBytes + int64(len(value))
		}
		l.postings[at] = append(l.postings[at], id)
		l.series++
		grown += postingBytes
	}
	return grown
}
