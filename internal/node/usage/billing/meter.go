package billing

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// maxTenants bounds the names in one sheet or book. Any more are counted as Others.
	maxTenants = 100_000
	// maxCollectors is how many collectors' last batches a meter keeps. If an older one never arrived, it is a gap.
	maxCollectors = 16
	// lateMillis is how far before its day a count may be dated and stay on the open sheet. Requests read the clock in any order.
	lateMillis = 60_000
)

// Others stands for the tenants past maxTenants.
const Others = "[others]"

// counts is what requests have used.
type counts struct {
	Rows, Queries, QueryMicros int64
}

func (c *counts) add(o counts) {
	c.Rows, c.Queries, c.QueryMicros = c.Rows+o.Rows, c.Queries+o.Queries, c.QueryMicros+o.QueryMicros
}

// span names consecutive sheets of one process, all of one day.
type span struct {
	_    struct{} `cbor:",toarray"`
	Node quorum.NodeID
	// Life is drawn by the process, and Start is control's count of the node's starts.
	Life  uint32
	Start uint64
	// First and Last are the sheets' numbers, which begin with 1. From and To are Unix milliseconds.
	First, Last uint64
	From, To    int64
	// Opens and Closes say that the process has no sheet of this day just before it, or just after.
	Opens, Closes bool
}

// sheet is what one process has counted between two handovers. It never changes once it is cut.
type sheet struct {
	Day  extent.Day `cbor:"1,keyasint"`
	Span span       `cbor:"2,keyasint"`
	// Counts has each tenant's name and then its counts. A collector reads millions, and a CBOR map would cost it seconds.
	Counts []byte `cbor:"3,keyasint"`
	// Seen has the other processes that have told of their first count.
	Seen []sighting `cbor:"4,keyasint,omitempty"`
}

func pack(tenants map[string]*counts) (packed []byte) {
	for name, c := range tenants {
		packed = fields.AppendSized(packed, name)
		for _, v := range [...]int64{c.Rows, c.Queries, c.QueryMicros} {
			packed = binary.AppendUvarint(packed, uint64(v))
		}
	}
	return packed
}

// each hands over the sheet's tenants.
func (s *sheet) each(f func(name []byte, c counts)) {
	for r := (fields.Cursor{Rest: s.Counts}); len(r.Rest) > 0 && !r.Failed; {
		name := r.Sized()
		if c := (counts{int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())}); !r.Failed {
			f(name, c)
		}
	}
}

// mark names a sheet, or the batch that ends with it.
type mark struct {
	_      struct{} `cbor:",toarray"`
	Life   uint32
	Number uint64
}

// takeRequest asks a node for its counts.
type takeRequest struct {
	// Collector is the Life of the process that asks, and Got the last batch that it has from this node.
	Collector uint32 `cbor:"1,keyasint"`
	Got       mark   `cbor:"2,keyasint"`
	Want      want   `cbor:"3,keyasint"`
}

// want is how much a collector asks for.
type want uint8

const (
	// wantOwed is only a batch whose reply was lost.
	wantOwed want = iota
	// wantNews adds whatever the node has to tell, and wantAll even an empty sheet.
	wantNews
	wantAll
)

// batch is the sheets of one handover, in order. There may be none.
type batch struct {
	Sheets []*sheet `cbor:"1,keyasint,omitempty"`
	// Repeated says that they were handed over before, so that the node may have more.
	Repeated bool `cbor:"2,keyasint,omitempty"`
}

func (b *batch) mark() mark {
	last := b.Sheets[len(b.Sheets)-1].Span
	return mark{Life: last.Life, Number: last.Last}
}

type handover struct {
	collector uint32
	batch     batch
}

// meter counts one process's requests. Each sheet goes to one collector and never to another, so none is counted twice.
type meter struct {
	node quorum.NodeID
	life uint32

	mu sync.Mutex
	// skipped is 1 if an earlier process may have served unheard. The missing first sheet stands for that.
	skipped uint64
	// open is nil until the first count or handover. cut has the sheets that wait for a collector.
	open    *sheet
	tenants map[string]*counts // those of open
	cut     []*sheet
	handed  []handover
	stopped bool
}

// skipFirst numbers the sheets from 2, unless the first has been handed over.
func (m *meter) skipFirst() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.skipped = 1; m.open == nil {
		return
	}
	if waiting := append(slices.Clip(m.cut), m.open); waiting[0].Span.First == 1 {
		for _, s := range waiting {
			s.Span.First++
			s.Span.Last++
		}
	}
}

// note adds to a tenant's counts.
func (m *meter) note(now int64, tenant string, c counts) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turnTo(now)
	sum := m.tenants[tenant]
	if sum == nil && len(m.tenants) >= maxTenants {
		tenant, sum = Others, m.tenants[Others]
	}
	if sum == nil {
		sum = new(counts)
		m.tenants[strings.Clone(tenant)] = sum
	}
	sum.add(c)
}

// turnTo makes the open sheet one of the present day. A clock that goes back closes nothing, so the days that it touches are marked.
func (m *meter) turnTo(now int64) {
	if m.open == nil {
		m.begin(now, 1+m.skipped, true)
	} else if day := m.open.Day; now > day.End() || now < day.Start()-lateMillis {
		m.cutAt(now, now > day.End())
	}
}

func (m *meter) begin(now int64, number uint64, opens bool) {
	m.tenants = map[string]*counts{}
	m.open = &sheet{
		Day:  extent.DayOf(now),
		Span: span{Node: m.node, Life: m.life, First: number, Last: number, From: now, Opens: opens},
	}
}

func (m *meter) cutAt(now int64, closes bool) {
	s := m.open
	s.Span.To, s.Span.Closes = min(max(now, s.Day.Start()), s.Day.End()), closes
	s.Counts, m.cut = pack(m.tenants), append(m.cut, s)
	if now >= s.Day.Start()-lateMillis {
		now = max(now, s.Day.Start())
	}
	m.begin(now, s.Span.Last+1, closes)
}

// take hands a collector its next batch, or its last one again if it lacks that.
func (m *meter) take(now int64, start uint64, req *takeRequest) batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.handed, func(h handover) bool { return h.collector == req.Collector }); i >= 0 {
		if last := m.handed[i].batch; last.mark() != req.Got {
			return batch{Sheets: last.Sheets, Repeated: true}
		}
		m.handed = slices.Delete(m.handed, i, i+1)
	}
	if req.Want == wantOwed {
		return batch{}
	}
	if !m.stopped {
		// An idle process still tells of its start and of each new day, so that its silence is no gap.
		if m.turnTo(now); req.Want == wantAll || len(m.tenants)+len(m.open.Seen) > 0 || m.open.Span.Opens {
			m.cutAt(now, false)
		}
	}
	next := batch{Sheets: m.cut}
	for _, s := range next.Sheets {
		s.Span.Start = start
	}
	if m.cut = nil; len(next.Sheets) > 0 {
		m.handed = append(m.handed, handover{req.Collector, next})
		m.handed = slices.Delete(m.handed, 0, max(len(m.handed)-maxCollectors, 0))
	}
	return next
}

// stop cuts the last sheet.
func (m *meter) stop(now int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped = true; m.open != nil {
		m.turnTo(now)
		m.cutAt(min(now, m.open.Day.End()-1), true) // which is not midnight
	}
}
