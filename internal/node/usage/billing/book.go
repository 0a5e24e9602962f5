package billing

import (
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// The columns of a book. Their order is stored. The first three are sums, and the others the highest sample.
const (
	colRows = iota
	colQueries
	colQueryMillis
	colSeries
	colBytes
	columns
)

// fullEvery is how often a version of a book has all of it. The others have the difference from the last of those.
const fullEvery = 64

// record is a version of a book, as docs/formats/usage.md describes it.
type record struct {
	Tenants []string         `cbor:"1,keyasint,omitempty"`
	Columns [columns][]int64 `cbor:"2,keyasint"`
	Spans   []span           `cbor:"3,keyasint,omitempty"`
	// Sampled is the best of the day's samples of series and bytes.
	Sampled quality `cbor:"4,keyasint,omitempty"`
	// Nodes are those that may have served on the day, in order.
	Nodes []quorum.NodeID `cbor:"5,keyasint,omitempty"`
	// Cluster is the one that collected the book. A restore brings those of others. Release 0.8.0 names none.
	Cluster quorum.ClusterID `cbor:"6,keyasint,omitempty"`
	// Seen has processes that are known to have served on the day.
	Seen []sighting `cbor:"7,keyasint,omitempty"`
}

// quality is that of a sample. The numbers are stored.
type quality uint8

const (
	noSample quality = iota
	shortSample
	wholeSample
)

// shift adds a multiple of an earlier record's columns.
func (r *record) shift(base *record, sign int64) {
	for c, column := range base.Columns {
		for i, v := range column {
			r.Columns[c][i] += sign * v
		}
	}
}

// valid reports whether the record, on top of base, has a figure for each tenant.
func (r *record) valid(base *record) bool {
	return !slices.ContainsFunc(r.Columns[:], func(column []int64) bool { return len(column) != len(base.Tenants)+len(r.Tenants) })
}

// book is all that one collector has taken of one day. It only grows, so a later version replaces an earlier one.
type book struct {
	id  uint64
	day extent.Day
	// all has microseconds in the place of milliseconds.
	all   record
	index map[string]int
	// next is the number of the next version, and base the last full one if that was saved.
	next    uint64
	base    *record
	unsaved bool
}

func newBook(id uint64, day extent.Day) *book {
	return &book{id: id, day: day, index: map[string]int{}}
}

// line returns the place of a tenant's figures.
func (b *book) line(tenant string) int {
	i, listed := b.index[tenant]
	if listed {
		return i
	}
	if i = len(b.all.Tenants); i >= maxTenants && tenant != Others {
		return b.line(Others)
	}
	b.index[tenant], b.all.Tenants = i, append(b.all.Tenants, tenant)
	for c := range b.all.Columns {
		b.all.Columns[c] = append(b.all.Columns[c], 0)
	}
	return i
}

func (b *book) enter(s *sheet) {
	s.each(func(tenant []byte, c counts) {
		i, listed := b.index[string(tenant)] // which copies no name
		if !listed {
			i = b.line(string(tenant))
		}
		b.all.Columns[colRows][i] += c.Rows
		b.all.Columns[colQueries][i] += c.Queries
		b.all.Columns[colQueryMillis][i] += c.QueryMicros
	})
	for _, seen := range s.Seen {
		b.all.Seen = withSighting(b.all.Seen, seen)
	}
	b.unsaved = true
	for i := range b.all.Spans {
		if own := &b.all.Spans[i]; own.Node == s.Span.Node && own.Life == s.Span.Life && own.Last+1 == s.Span.First {
			own.Last, own.To, own.Closes = s.Span.Last, s.Span.To, s.Span.Closes
			return
		}
	}
	b.all.Spans = append(b.all.Spans, s.Span)
}

// Level is what a tenant has at one moment.
type Level struct{ Series, Bytes int64 }

func (b *book) enterSample(levels map[string]Level, q quality) {
	for _, tenant := range slices.Sorted(maps.Keys(levels)) {
		i := b.line(tenant)
		b.all.Columns[colSeries][i] = max(b.all.Columns[colSeries][i], levels[tenant].Series)
		b.all.Columns[colBytes][i] = max(b.all.Columns[colBytes][i], levels[tenant].Bytes)
	}
	b.all.Sampled, b.unsaved = max(b.all.Sampled, q), true
}

// save stores a new version. One that fails may still turn up, so its number is never used again.
func (b *book) save(store func(version uint64, r *record) error) error {
	if b.base == nil {
		b.next = (b.next + fullEvery - 1) / fullEvery * fullEvery
	}
	version, r := b.next, b.all
	for c := range r.Columns {
		r.Columns[c] = slices.Clone(r.Columns[c])
	}
	for i, micros := range r.Columns[colQueryMillis] {
		r.Columns[colQueryMillis][i] = (micros + 999) / 1000
	}
	if b.next++; version%fullEvery == 0 {
		b.base = nil
	} else {
		r.Tenants = r.Tenants[len(b.base.Tenants):]
		r.shift(b.base, -1)
	}
	if err := store(version, &r); err != nil {
		return err
	}
	if b.unsaved = false; b.base == nil {
		b.base = &r
	}
	return nil
}

// accounts is a collector's books, and what it has from each node.
type accounts struct {
	draw  func() uint64
	books map[extent.Day]*book
	// got has each node's last batch. entered has the number of each process's, since two of one node may answer in turn.
	got     map[quorum.NodeID]mark
	entered map[process]uint64
}

type process struct {
	node quorum.NodeID
	life uint32
}

func newAccounts(draw func() uint64) accounts {
	return accounts{draw, map[extent.Day]*book{}, map[quorum.NodeID]mark{}, map[process]uint64{}}
}

func (a *accounts) of(day extent.Day) *book {
	if a.books[day] == nil {
		a.books[day] = newBook(a.draw(), day)
	}
	return a.books[day]
}

// recent reports whether a day is the present one, or has only lately ended.
func recent(day extent.Day, now int64) bool {
	return day == extent.DayOf(now) || day == extent.DayOf(now-lately.Milliseconds())
}

// expect names the cluster and its nodes in the books of recent days, and in any other that has news.
func (a *accounts) expect(now int64, cluster quorum.ClusterID, nodes []quorum.NodeID) {
	for day, b := range a.books {
		if !recent(day, now) && !b.unsaved {
			continue
		}
		b.all.Cluster = cluster
		for _, node := range nodes {
			if i, listed := slices.BinarySearch(b.all.Nodes, node); !listed {
				b.all.Nodes, b.unsaved = slices.Insert(b.all.Nodes, i, node), true
			}
		}
	}
}

// enter adds a node's batch, unless it has done so before.
func (a *accounts) enter(node quorum.NodeID, b *batch) {
	if len(b.Sheets) == 0 {
		return
	}
	last := b.mark()
	if a.got[node] = last; last.Number <= a.entered[process{node, last.Life}] {
		return
	}
	for _, s := range b.Sheets {
		a.of(s.Day).enter(s)
	}
	a.entered[process{node, last.Life}] = last.Number
}
