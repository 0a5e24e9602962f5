package rows

import (
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// DefaultTableBytes is the bound of a Table that was given none.
	DefaultTableBytes = 1 << 30
	// seriesOverheadBytes is what an interned series costs beyond its labels:
	// the struct and its share of the slots.
	seriesOverheadBytes = 96
	minTableSlots       = 64
)

// Table interns series, so that the rows of one series share one copy of its
// labels and can be named by its Ref. It is safe for concurrent use, and
// finding a series takes no lock and allocates nothing.
//
// It holds two generations. Series enter the young one, and move there from
// the old one when they are used. The old one is dropped when the young one
// reaches half of the bound, or at [Table.Age]. A dropped series stays valid;
// interning it again makes a second *Series with a new Ref.
type Table struct {
	maxBytes   int64
	young, old atomic.Pointer[generation] // nil when empty

	mu         sync.Mutex // held to change anything
	lastRef    uint64
	youngCount int
	youngBytes int64
}

// generation is a hash set with linear probing. Its length is a power of two,
// at least half of its slots are nil, and a slot that is set never changes.
type generation []atomic.Pointer[Series]

// NewTable returns an empty table that keeps at most about maxBytes of series,
// or [DefaultTableBytes] if maxBytes is 0.
func NewTable(maxBytes int64) *Table {
	if maxBytes <= 0 {
		maxBytes = DefaultTableBytes
	}
	return &Table{maxBytes: maxBytes}
}

// Lookup returns the interned series with exactly these encoded labels, or nil.
// Only canonical labels are interned, so a hit also proves that labels is.
func (t *Table) Lookup(tenant string, labels []byte) *Series {
	return t.lookup(tenant, unsafe.String(unsafe.SliceData(labels), len(labels)))
}

// Intern returns the table's series for canonical labels, adding it if need
// be. It keeps a copy of labels, never labels itself.
func (t *Table) Intern(tenant, labels string) *Series {
	if s := t.lookup(tenant, labels); s != nil {
		return s
	}
	return t.add(NewSeries(tenant, strings.Clone(labels)))
}

// InternBytes is [Table.Intern] for labels in a buffer.
func (t *Table) InternBytes(tenant string, labels []byte) *Series {
	if s := t.Lookup(tenant, labels); s != nil {
		return s
	}
	return t.Add(tenant, labels)
}

// Add is [Table.InternBytes] for labels that Lookup has just missed.
func (t *Table) Add(tenant string, labels []byte) *Series {
	return t.add(NewSeries(tenant, string(labels)))
}

// Age drops the series that were not looked up since the previous call. Call
// it every few minutes, so that series that have ended stop taking memory.
func (t *Table) Age() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ageLocked()
}

func (t *Table) ageLocked() {
	t.old.Store(t.young.Load())
	t.young.Store(nil)
	t.youngCount, t.youngBytes = 0, 0
}

func (t *Table) lookup(tenant, labels string) *Series {
	labelsHash := xxh3.HashString(labels)
	start := labelsHash ^ tenantBits(tenant)>>32
	if s := t.young.Load().find(start, labelsHash, tenant, labels); s != nil {
		return s
	}
	if s := t.old.Load().find(start, labelsHash, tenant, labels); s != nil {
		return t.add(s)
	}
	return nil
}

// add puts s in the young generation, numbering it if it is new, and returns
// it, or the equal series that got there first.
func (t *Table) add(s *Series) *Series {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first := t.young.Load().find(firstSlot(s), s.Key.Lo, s.Tenant, s.Labels); first != nil {
		return first
	}
	if s.Ref == 0 {
		t.lastRef++
		s.Ref = t.lastRef
	}
	if t.youngBytes >= t.maxBytes/2 {
		t.ageLocked()
	}
	young := t.young.Load()
	if young == nil || 2*(t.youngCount+1) > len(*young) {
		young = young.grown()
		t.young.Store(young)
	}
	young.insert(s)
	t.youngCount++
	t.youngBytes += int64(len(s.Labels)) + seriesOverheadBytes
	return s
}

// firstSlot is where probing for s starts, before masking. The tenant takes
// part because thousands of tenants may send the very same labels.
func firstSlot(s *Series) uint64 { return s.Key.Lo ^ s.Key.Hi>>32 }

func (g *generation) find(start, labelsHash uint64, tenant, labels string) *Series {
	if g == nil {
		return nil
	}
	slots := *g
	for i := start; ; i++ {
		s := slots[i&uint64(len(slots)-1)].Load()
		if s == nil || s.Key.Lo == labelsHash && s.Labels == labels && s.Tenant == tenant {
			return s
		}
	}
}

func (g *generation) insert(s *Series) {
	slots := *g
	for i := firstSlot(s); ; i++ {
		if slot := &slots[i&uint64(len(slots)-1)]; slot.Load() == nil {
			slot.Store(s)
			return
		}
	}
}

// grown returns a copy of g with twice the slots.
func (g *generation) grown() *generation {
	var slots generation
	if g != nil {
		slots = *g
	}
	larger := make(generation, max(2*len(slots), minTableSlots))
	for i := range slots {
		if s := slots[i].Load(); s != nil {
			larger.insert(s)
		}
	}
	return &larger
}
