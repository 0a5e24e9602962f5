package segment

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Writes are shipped as they lie in the log, with the refs of the process that wrote them. A series is spelled out once in
// a segment, by whichever write on its key came first, so the definitions of all earlier writes on those keys go with them.

// compressed opens a body whose other bytes are a batch as one S2 block. No batch has that version.
const compressed = 0xff

// Pick is a record to ship: a write, or only its labels.
type Pick struct {
	Write
	LabelsOnly bool
}

// Picks returns, in log order, what to ship of the records that begin from one offset up to another.
// Those are the writes that lie wholly in wants, and the labels of all other records on the keys of wants.
func (s *Segment) Picks(wants extent.ByDay, from, to int64) (picks []Pick) {
	for _, l := range s.lanesOn(wants.Keys()) {
		defining := l.defining[sort.Search(len(l.defining), func(i int) bool { return l.defining[i].Offset >= from }):]
		labelsBefore := func(offset int64) {
			for ; len(defining) > 0 && defining[0].Offset < offset; defining = defining[1:] {
				picks = append(picks, Pick{Write{Location: defining[0]}, true})
			}
		}
		want := wants.On(l.day).Clip(l.keys)
		for w := range l.writesFrom(from) {
			if w.Location.Offset >= to || want.IsEmpty() {
				break
			}
			if want.HasWrite(l.keys, w.ID) {
				if labelsBefore(w.Location.Offset); len(defining) > 0 && defining[0] == w.Location {
					defining = defining[1:]
				}
				picks = append(picks, Pick{Write: w})
			}
		}
		labelsBefore(to)
	}
	slices.SortFunc(picks, func(a, b Pick) int { return cmp.Compare(a.Location.Offset, b.Location.Offset) })
	return picks
}

// lanesOn returns copies of the lanes that overlap keys, which later commits leave as they are.
func (s *Segment) lanesOn(keys extent.Ranges) (lanes []lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.lanes {
		if keys.Overlaps(l.keys) {
			lanes = append(lanes, *l)
		}
	}
	return lanes
}

// Stock is what a segment can ship of a want.
type Stock struct {
	Writes extent.Extent
	// Rows and Bytes are those of the writes. LabelBytes is the size of the other records that must be read for their labels.
	Rows, Bytes, LabelBytes int64
}

// Stock returns the writes of one day that lie wholly in want.
func (s *Segment) Stock(day extent.Day, want extent.Extent) (stock Stock) {
	var whole []extent.Extent
	for _, found := range s.Find(day, want) {
		e := found.Extent()
		whole = append(whole, e.WithoutIDs(e.Subtract(want).IDs()))
	}
	if stock.Writes = extent.UnionAll(whole...); stock.Writes.IsEmpty() {
		return stock
	}
	for _, p := range s.AllPicks(extent.ByDay{}.With(day, stock.Writes)) {
		if p.LabelsOnly {
			stock.LabelBytes += p.Location.Size
		} else {
			stock.Rows, stock.Bytes = stock.Rows+p.Rows, stock.Bytes+p.Location.Size
		}
	}
	return stock
}

// AllPicks is Picks from the segment's start to the last of the writes.
func (s *Segment) AllPicks(wants extent.ByDay) []Pick {
	picks := s.Picks(wants, 0, 1<<62)
	for len(picks) > 0 && picks[len(picks)-1].LabelsOnly {
		picks = picks[:len(picks)-1]
	}
	return picks
}

// Salt tells the segment from any other that has had its number.
func (s *Segment) Salt() uint64 { return s.file.Salt() }

// Parcel is records on their way to another node. docs/formats/messages.md has the bytes.
type Parcel struct {
	Bytes []byte
	// Tenants has, sorted, those whose series the records spell out.
	Tenants []string
	// Uptime, if set, has Computing add up the time that went to processors, or to waiting for one, and not to the disk.
	Uptime    func() time.Duration
	Computing time.Duration
}

// packing is the memory in which records are read and compressed.
type packing struct{ span, plain, packed []byte }

var packings = sync.Pool{New: func() any { return new(packing) }}

// Compute runs f, and adds its time to Computing.
func (p *Parcel) Compute(f func()) {
	if p.Uptime != nil {
		defer func(began time.Duration) { p.Computing += p.Uptime() - began }(p.Uptime())
	}
	f()
}

// Pack verifies the picked records and adds them to a parcel, with those that spell out series compressed. It decodes no row.
func (s *Segment) Pack(p *Parcel, picks []Pick) error {
	locations := make([]wal.Location, len(picks))
	for i := range picks {
		locations[i] = picks[i].Location
	}
	mem := packings.Get().(*packing)
	defer packings.Put(mem)
	return s.file.Visit(locations, &mem.span, func(i int, head, body []byte) error {
		e, err := parseEntry(wal.Record{Head: head})
		if err == nil && e.Defines {
			p.Compute(func() { body, err = p.compress(mem, body, picks[i].LabelsOnly) })
		}
		if err != nil {
			return err
		}
		if picks[i].LabelsOnly {
			e = Entry{Keys: e.Keys, Day: e.Day, MinTime: 1, Defines: true, LabelsOnly: true}
		}
		p.Bytes = fields.AppendSized(e.append(p.Bytes), body)
		return nil
	})
}

// compress notes the tenants that a body defines series of, and returns what to send of it.
func (p *Parcel) compress(mem *packing, body []byte, onlyLabels bool) ([]byte, error) {
	mem.plain = mem.plain[:0]
	body, err := expand(body, &mem.plain)
	if err != nil {
		return nil, err
	}
	definitions, err := rows.Definitions(body, func(tenant []byte) {
		if at, found := slices.BinarySearch(p.Tenants, fields.View(tenant)); !found {
			p.Tenants = slices.Insert(p.Tenants, at, string(tenant))
		}
	})
	if err != nil {
		return nil, err
	}
	if onlyLabels {
		body = rows.AppendWithoutRows(body[:0], definitions)
	}
	mem.packed = slices.Grow(mem.packed[:0], 1+s2.MaxEncodedLen(len(body)))
	block := s2.Encode(mem.packed[1:cap(mem.packed)], body)
	if len(block) >= len(body) {
		return body, nil
	}
	return append(mem.packed, compressed)[:1+len(block)], nil
}

// expand returns the batch in a body. If that is compressed, it appends it to *scratch, in which the body may lie.
func expand(body []byte, scratch *[]byte) ([]byte, error) {
	if len(body) == 0 || body[0] != compressed {
		return body, nil
	}
	size, err := s2.DecodedLen(body[1:])
	if err == nil && size <= wal.MaxRecordBytes {
		*scratch = slices.Grow(*scratch, size)
		body, err = s2.Decode((*scratch)[len(*scratch):][:size], body[1:])
	}
	if err != nil || size > wal.MaxRecordBytes {
		return nil, fmt.Errorf("%w: a compressed batch", rows.ErrMalformed)
	}
	return body, nil
}

// body returns the batch of the record at p.
func (s *Segment) body(p wal.Location, scratch *[]byte) ([]byte, error) {
	body, err := s.file.Body(p, scratch)
	if err != nil {
		return nil, err
	}
	*scratch = (*scratch)[:p.Size]
	return expand(body, scratch)
}
