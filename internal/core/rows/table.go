package rows

import (
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	// DefaultTableBytes is the bound of a SeriesTable that was given none.
	DefaultTableBytes = 1 << 30
	// maxTableBytes keeps the number of pages within what a location can name.
	maxTableBytes = 16 << 30
	// ChunkSeries is a good number of series to look up or intern in one call.
	ChunkSeries = 128

	// A table remembers the sighting of one series for each sightedBytes of its bound.
	sightedBytes = 768
	// minRun is the shortest run of series in a known order that is worth
	// following, and maxShortRuns how many shorter ones end the attempt.
	minRun, maxShortRuns = 8, 3
)

// SeriesTable interns series, so that the rows of one series share one [Handle] and can be named by its
// ref. It is safe for concurrent use, and finding a series takes no lock and allocates nothing.
//
// It keeps and drops series by the page: at [SeriesTable.Age], and when it reaches its bound.
// A dropped series stays valid; interning it again makes a second handle with a new ref.
//
// The [Decoder]s of a table keep series too, and together have the same bound.
type SeriesTable struct {
	// Stores, if set before any use, returns the keys whose rows this node keeps, at least among the given ones.
	Stores func(among extent.Range) extent.Ranges

	maxBytes int64
	// pages is the directory, by id. opened counts all pages so far, and serves as a clock.
	pages         atomic.Pointer[[]atomic.Pointer[header]]
	opened        atomic.Uint64
	unwelcomeFrom atomic.Uint64 // a ref, or 0
	shards        [tableShards]shard
	bytes         atomic.Int64
	dropping      atomic.Bool
	evictions     atomic.Uint32 // is not 0 until the second Age after one
	eras          eras
	ration        ration

	mu      sync.Mutex // taken after a shard's; held to change the directory
	freeIDs []uint32
	// idle has the writers that no call is using, the most recent last.
	idle   []*pageWriter
	passed sightings
}

// NewSeriesTable returns an empty table that keeps at most about maxBytes of series,
// or [DefaultTableBytes] if maxBytes is 0.
func NewSeriesTable(maxBytes int64) *SeriesTable {
	if maxBytes <= 0 {
		maxBytes = DefaultTableBytes
	}
	maxBytes = min(maxBytes, maxTableBytes)
	t := &SeriesTable{maxBytes: maxBytes, eras: eras{shareBytes: maxBytes / 2}, passed: sightings{capacity: int(maxBytes / sightedBytes)}}
	t.pages.Store(new(make([]atomic.Pointer[header], 1)))
	return t
}

// Bytes returns the memory of the series in the table.
func (t *SeriesTable) Bytes() int64 { return t.bytes.Load() }

// MaxBytes returns the bound on that.
func (t *SeriesTable) MaxBytes() int64 { return t.maxBytes }

// Lookup returns the interned series with exactly these encoded labels, or nil.
// Only canonical labels are interned, so a hit also proves that labels is.
func (t *SeriesTable) Lookup(tenant string, labels []byte) *Handle {
	var found [1]*Handle
	t.LookupAll(tenant, [][]byte{labels}, found[:])
	return found[0]
}

// Intern returns the table's series for canonical labels, adding it if need
// be. It keeps a copy of labels, never labels itself.
func (t *SeriesTable) Intern(tenant, labels string) *Handle {
	var found [1]*Handle
	t.InternAll(tenant, [][]byte{unsafe.Slice(unsafe.StringData(labels), len(labels))}, found[:])
	return found[0]
}

// LookupAll sets each found[i] that is nil to Lookup(tenant, labels[i]),
// passing over nil labels. It is several times faster than separate calls,
// which spend most of their time waiting for memory: here the waits overlap.
func (t *SeriesTable) LookupAll(tenant string, labels [][]byte, found []*Handle) {
	t.resolve(tenant, labels, found, lookUp, nil)
}

// InternAll is [SeriesTable.LookupAll] that adds what is missing. New series get
// consecutive refs, which keeps encoded batches and their dictionaries small.
func (t *SeriesTable) InternAll(tenant string, labels [][]byte, found []*Handle) {
	t.resolve(tenant, labels, found, intern, nil)
}

// AdmitAll is [SeriesTable.InternAll] for series that a look-up has just missed, and that may only be passing through.
// Behind a load balancer a node sees most series once in hours, and keeping them
// would push out its own. So one that it does not store gets a place, and a ref,
// only when it comes a second time. Handles without a ref share their memory, so one that is to be kept must be interned.
func (t *SeriesTable) AdmitAll(tenant string, labels [][]byte, found []*Handle) {
	t.resolve(tenant, labels, found, intern, t.Stores)
}

// Adopt replaces each series that has no ref with the table's own, which it adds if need be.
func (t *SeriesTable) Adopt(series []*Handle) {
	for len(series) > 0 {
		var labels [ChunkSeries][]byte
		tenant, n := series[0].Tenant(), 0
		for ; n < min(len(series), ChunkSeries) && series[n].Tenant() == tenant; n++ {
			if series[n].index == unnumbered {
				text := series[n].spelled().labels
				labels[n], series[n] = unsafe.Slice(unsafe.StringData(text), len(text)), nil
				if text == "" {
					labels[n] = []byte{} // InternAll passes over nil
				}
			}
		}
		t.InternAll(tenant, labels[:n], series[:n])
		series = series[n:]
	}
}

// search is one call for the series of one tenant.
type search struct {
	tenant     string
	tenantBits uint64
	labels     [][]byte
	found      []*Handle
	scratch    spelling
}

func (s *search) matches(i int, h *Handle) bool {
	return h.is(s.tenant, fields.View(s.labels[i]), &s.scratch)
}

// probe is one series being looked for.
type probe struct {
	labelsHash uint64
	// hash covers the tenant too, since thousands may send the same labels.
	hash  uint32
	index uint32 // in the search's slices
}

func (s *search) probe(i int) probe {
	hash := xxh3.Hash(s.labels[i])
	return probe{hash, uint32(hash ^ s.tenantBits>>32), uint32(i)}
}

// key is KeyOf, without hashing anything twice.
func (s *search) key(p probe) extent.Key {
	return keyOf(s.tenantBits, fields.View(s.labels[p.index]), p.labelsHash)
}

// onMiss is what resolve does about a series that the table lacks.
type onMiss uint8

const (
	lookUp onMiss = iota
	intern
)

// resolve fills found. With stores set, the series are taken to be new, and one that is not stored here is interned only when it comes again.
func (t *SeriesTable) resolve(tenant string, labels [][]byte, found []*Handle, miss onMiss, stores func(extent.Range) extent.Ranges) {
	s := search{tenant: tenant, tenantBits: tenantBits(tenant), labels: labels, found: found}
	next := 0
	if len(s.labels) > 0 && s.found[0] == nil && stores == nil {
		next = t.followRuns(&s)
	}
	for next < len(s.labels) {
		probes := make([]probe, 0, ChunkSeries)
		for ; next < len(s.labels) && len(probes) < ChunkSeries; next++ {
			if s.found[next] == nil && s.labels[next] != nil {
				probes = append(probes, s.probe(next))
			}
		}
		if stores == nil {
			probes = t.findAll(&s, probes)
		} else if len(probes) > 0 {
			probes = t.withoutPassing(&s, probes, stores(TenantRange(tenant)))
		}
		if miss != lookUp && len(probes) > 0 {
			t.addAll(&s, probes)
		}
	}
}

// at returns the series at a location, or nil if its page has been dropped.
func (t *SeriesTable) at(l location) *Handle {
	if p := t.directory()[l.page()].Load(); p != nil && l.index() < int(p.count.Load()) {
		return p.handle(l.index())
	}
	return nil
}

func (t *SeriesTable) find(s *search, p probe) *Handle {
	slots := t.shards[p.hash%tableShards].slots()
	for at, position := slots.candidate(p.hash, slots.home(p.hash)); at != 0; at, position = slots.candidate(p.hash, position) {
		if h := t.at(at); h != nil && s.matches(int(p.index), h) {
			return h
		}
	}
	return nil
}

// touch notes the use of count series of one page, from first on.
func (t *SeriesTable) touch(first *Handle, count int) {
	first.header().touch(int(first.index), count, t.opened.Load())
}

// followRuns finds a prefix of the wanted series, and returns its length.
//
// Clients send their series in the same order each time, which is then the order in a page. Finding one
// series thus gives a guess for all that follow, and checking a guess needs no hash and reads memory in order.
func (t *SeriesTable) followRuns(s *search) (done int) {
	for shortRuns := 0; shortRuns < maxShortRuns && len(s.labels)-done >= minRun && s.labels[done] != nil; {
		first := t.find(s, s.probe(done))
		if first == nil {
			break
		}
		guesses := min(int(first.header().count.Load())-int(first.index), len(s.labels)-done)
		s.found[done] = first
		run := 1
		for ; run < guesses && s.labels[done+run] != nil && s.matches(done+run, first.after(run)); run++ {
			if run == 1 { // not at 0, where a client that shuffles its series stops
				first.page().prefetch(int(first.index), guesses)
			}
			s.found[done+run] = first.after(run)
		}
		t.touch(first, run)
		if done += run; run < minRun {
			shortRuns++
		}
	}
	return done
}

// findAll sets found for each probe that is present, and returns the others in the memory of probes.
//
// A lookup is a chain of cache misses: slot, handle, symbols, text. Each pass here takes one of them
// for every probe, in a loop short enough for the processor to have many misses in flight.
func (t *SeriesTable) findAll(s *search, probes []probe) []probe {
	for _, p := range probes {
		slots := t.shards[p.hash%tableShards].slots()
		prefetch.Value(&slots[slots.home(p.hash)])
	}
	locations, candidates := make([]location, 0, ChunkSeries), make([]*Handle, 0, ChunkSeries)
	for _, p := range probes {
		slots := t.shards[p.hash%tableShards].slots()
		if at, _ := slots.candidate(p.hash, slots.home(p.hash)); at != 0 {
			locations = append(locations, at)
			prefetch.Value(t.directory()[at.page()].Load())
		}
	}
	for _, at := range locations {
		if h := t.at(at); h != nil {
			candidates = append(candidates, h)
		}
	}
	Prefetch(candidates)

	missing := probes[:0]
	for _, p := range probes {
		if h := t.find(s, p); h != nil {
			s.found[p.index] = h
			t.touch(h, 1)
		} else {
			missing = append(missing, p)
		}
	}
	return missing
}

// withoutPassing gives handles without refs to the series that are neither stored here nor seen lately, and returns the other probes.
func (t *SeriesTable) withoutPassing(s *search, probes []probe, stored extent.Ranges) []probe {
	var keys [ChunkSeries]extent.Key
	var stays [ChunkSeries]bool
	for i, p := range probes {
		keys[i] = s.key(p)
		stays[i] = stored.Contains(keys[i])
	}
	count, labelBytes := 0, 0
	t.mu.Lock()
	for _, p := range probes {
		t.passed.prefetch(p.hash)
	}
	for i, p := range probes {
		if stays[i] = stays[i] || t.passed.repeats(p.hash); !stays[i] {
			count, labelBytes = count+1, labelBytes+len(s.labels[p.index])
		}
	}
	t.mu.Unlock()

	// They share their memory, as those of a spelled batch do.
	kept, passing, text := probes[:0], make([]spelledHandle, count), strings.Builder{}
	text.Grow(len(s.tenant) + labelBytes)
	text.WriteString(s.tenant)
	tenant := text.String()
	for i, p := range probes {
		if stays[i] {
			kept = append(kept, p)
			continue
		}
		from := text.Len()
		text.Write(s.labels[p.index])
		s.found[p.index], passing = passing[0].set(keys[i], tenant, text.String()[from:]), passing[1:]
	}
	return kept
}

// addAll interns the probes' series. Calls that run side by side fill different pages.
func (t *SeriesTable) addAll(s *search, probes []probe) {
	var w *pageWriter
	t.mu.Lock()
	if last := len(t.idle) - 1; last >= 0 {
		w, t.idle = t.idle[last], t.idle[:last]
	} else {
		w = new(pageWriter)
	}
	t.mu.Unlock()

	var added int64
	for _, p := range probes {
		shard := &t.shards[p.hash%tableShards]
		shard.mu.Lock()
		h := t.find(s, p)
		if h == nil {
			var bytes int64
			h, bytes = t.add(w, s.key(p), s.tenant, fields.View(s.labels[p.index]))
			shard.insert(p.hash, location(h.header().id*pageRefs+uint32(h.index)))
			added += bytes
		}
		shard.mu.Unlock()
		s.found[p.index] = h
		t.touch(h, 1)
	}

	t.mu.Lock()
	t.idle = append(t.idle, w)
	t.mu.Unlock()
	if t.bytes.Add(added) > t.maxBytes {
		t.evict()
	}
}

// add gives a series a place in a page, and returns the memory that this has taken.
func (t *SeriesTable) add(w *pageWriter, key extent.Key, tenant, labels string) (h *Handle, bytes int64) {
	textBytes := len(tenant) + len(labels)
	if textBytes > maxPagedBytes {
		long := new(longSeries)
		h = long.set(key, strings.Clone(tenant), strings.Clone(labels))
		h.index = 0
		long.count.Store(1)
		long.bytes.Store(int32(h.OwnBytes()))
		t.open(&long.header)
		return h, long.memory()
	}
	// A ration tells new series by their refs, so it ends the open pages.
	if w.page == nil || w.dropped.Load() || !w.fits(textBytes) || w.firstRef < t.unwelcomeFrom.Load() {
		if w.page != nil && !w.dropped.Load() {
			bytes = pageBytes - int64(w.bytes.Swap(pageBytes))
		}
		w.begin(new(page))
		t.open(&w.header)
	}
	before := w.memory()
	h = w.add(key, tenant, labels)
	return h, bytes + w.memory() - before
}

// WithKey returns one of the table's series that have a key, or nil. That does not count as a use of it.
func (t *SeriesTable) WithKey(key extent.Key) *Handle {
	hash := uint32(key.Lo ^ key.Hi>>32) // as in search.probe
	slots := t.shards[hash%tableShards].slots()
	for at, position := slots.candidate(hash, slots.home(hash)); at != 0; at, position = slots.candidate(hash, position) {
		if h := t.at(at); h != nil && h.Key == key {
			return h
		}
	}
	return nil
}
