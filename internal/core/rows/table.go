package rows

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

const (
	// DefaultTableBytes is the bound of a SeriesTable that was given none.
	DefaultTableBytes = 1 << 30
	// ChunkSeries is a good number of series to look up or intern in one call.
	ChunkSeries = 128

	seriesOverheadBytes = 96
	usualSeriesBytes    = 384
)

// SeriesTable interns series, so that the rows of one series share one copy of its
// labels and can be named by its Ref. It is safe for concurrent use, and
// finding a series takes no lock and allocates nothing.
//
// It holds two generations. Series enter the young one, and move there from
// the old one when they are used. The old one is dropped when the young one
// reaches half of the bound, or at [SeriesTable.Age]. A dropped series stays valid;
// interning it again makes a second *Series with a new Ref.
//
// The [Decoder]s of a table keep series too, and together have the same bound.
type SeriesTable struct {
	// Stores, if set before any use, reports whether this node keeps a key's rows.
	Stores func(extent.Key) bool

	maxBytes      int64
	young, old    atomic.Pointer[generation] // nil when empty
	eras          eras
	unwelcomeFrom atomic.Uint64 // a Ref, or 0
	ration        ration

	mu         sync.Mutex // held to change anything
	lastRef    uint64
	youngBytes int64
	passed     sightings
}

// NewSeriesTable returns an empty table that keeps at most about maxBytes of series,
// or [DefaultTableBytes] if maxBytes is 0.
func NewSeriesTable(maxBytes int64) *SeriesTable {
	if maxBytes <= 0 {
		maxBytes = DefaultTableBytes
	}
	return &SeriesTable{
		maxBytes: maxBytes,
		eras:     eras{shareBytes: maxBytes / 2},
		passed:   sightings{capacity: int(maxBytes / 2 / usualSeriesBytes)},
	}
}

// Lookup returns the interned series with exactly these encoded labels, or nil.
// Only canonical labels are interned, so a hit also proves that labels is.
func (t *SeriesTable) Lookup(tenant string, labels []byte) *Series {
	var found [1]*Series
	t.LookupAll(tenant, [][]byte{labels}, found[:])
	return found[0]
}

// Intern returns the table's series for canonical labels, adding it if need
// be. It keeps a copy of labels, never labels itself.
func (t *SeriesTable) Intern(tenant, labels string) *Series {
	var found [1]*Series
	t.InternAll(tenant, [][]byte{unsafe.Slice(unsafe.StringData(labels), len(labels))}, found[:])
	return found[0]
}

// LookupAll sets each found[i] that is nil to Lookup(tenant, labels[i]),
// passing over nil labels. It is several times faster than separate calls,
// which spend most of their time waiting for memory: here the waits overlap.
func (t *SeriesTable) LookupAll(tenant string, labels [][]byte, found []*Series) {
	t.resolve(tenant, labels, found, lookUp, nil)
}

// InternAll is [SeriesTable.LookupAll] that adds what is missing. New series get
// consecutive Refs, which keeps encoded batches and their dictionaries small.
func (t *SeriesTable) InternAll(tenant string, labels [][]byte, found []*Series) {
	t.resolve(tenant, labels, found, intern, nil)
}

// AdmitAll is [SeriesTable.InternAll] for series that may only be passing through.
// Behind a load balancer a node sees most series once in hours, and keeping them
// would push out its own. So one that it does not store gets a place, and a Ref,
// only when it comes a second time.
func (t *SeriesTable) AdmitAll(tenant string, labels [][]byte, found []*Series) {
	t.resolve(tenant, labels, found, intern, t.Stores)
}

// Age drops the series that were not looked up since the previous call. Call
// it every few minutes, so that series that have ended stop taking memory.
func (t *SeriesTable) Age() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ageLocked()
}

func (t *SeriesTable) ageLocked() {
	t.old.Store(t.young.Load())
	t.young.Store(nil)
	t.youngBytes = 0
}

// probe is one series being looked for.
type probe struct {
	index int // in the caller's slices
	hash  uint32
}

// hashOf covers the tenant too, since thousands may send the same labels.
func hashOf(tenantHash uint64, labels []byte) uint32 {
	return uint32(xxh3.Hash(labels) ^ tenantHash>>32)
}

// onMiss is what resolve does about a series that the table lacks.
type onMiss uint8

const (
	lookUp onMiss = iota
	intern
)

// resolve fills found. With stores set, a new series that is not stored here is interned only when it comes again.
func (t *SeriesTable) resolve(tenant string, labels [][]byte, found []*Series, miss onMiss, stores func(extent.Key) bool) {
	tenantHash := tenantBits(tenant)
	var scratch [ChunkSeries]probe
	next := 0
	if len(labels) > 0 && found[0] == nil {
		next = t.young.Load().followRuns(tenant, labels, found)
	}
	for next < len(labels) {
		probes := scratch[:0]
		for ; next < len(labels) && len(probes) < len(scratch); next++ {
			if found[next] == nil && labels[next] != nil {
				probes = append(probes, probe{next, hashOf(tenantHash, labels[next])})
			}
		}
		probes = t.young.Load().findAll(probes, tenant, labels, found)
		if len(probes) == 0 {
			continue
		}
		// findAll overwrites its probes, and those that it finds are needed too.
		var oldScratch [ChunkSeries]probe
		missing := t.old.Load().findAll(append(oldScratch[:0], probes...), tenant, labels, found)
		if miss != lookUp {
			for _, p := range missing {
				found[p.index] = NewSeries(tenant, string(labels[p.index]))
			}
		}
		if stores != nil {
			probes = t.withoutPassing(probes, found, stores)
		}
		if miss != lookUp || len(missing) < len(probes) {
			t.addAll(probes, found)
		}
	}
}

// withoutPassing drops the probes of new series that are neither stored here nor seen lately.
func (t *SeriesTable) withoutPassing(probes []probe, found []*Series, stores func(extent.Key) bool) []probe {
	var foreign [ChunkSeries]bool
	for i, p := range probes {
		foreign[i] = found[p.index].Ref == 0 && !stores(found[p.index].Key)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := probes[:0]
	for i, p := range probes {
		if !foreign[i] || t.passed.repeats(p.hash) {
			kept = append(kept, p)
		}
	}
	return kept
}

// addAll puts the probes' series in the young generation, numbering new ones.
// Where an equal series got there first, it takes the other's place in found.
func (t *SeriesTable) addAll(probes []probe, found []*Series) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range probes {
		s := found[p.index]
		if s == nil {
			continue
		}
		young := t.young.Load()
		if first := young.find(p.hash, s.Tenant, s.Labels); first >= 0 {
			found[p.index] = young.series[first]
			continue
		}
		if s.Ref == 0 {
			t.lastRef++
			s.Ref = t.lastRef
		}
		if t.youngBytes >= t.maxBytes/2 {
			t.ageLocked()
		}
		if young = t.young.Load(); young.isFull() {
			young = young.grown()
			t.young.Store(young)
		}
		young.insert(p.hash, s)
		t.youngBytes += s.bytes()
	}
}
