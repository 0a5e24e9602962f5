package labelfile

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// MaxSectionBytes is the default of Writer.SectionBytes.
	MaxSectionBytes = 12 << 20
	// pageBytes ends a page of terms, counting their postings.
	pageBytes = 8 << 10
	// fewSeries are not worth a section of their own.
	fewSeries = 2048
	// An entry usually takes under usualEntryBytes, and a page under usualHeadBytes of its section's head.
	usualEntryBytes, usualHeadBytes = 18, 96
)

// Writer encodes a file into memory, from which the caller takes it bit by bit.
type Writer struct {
	// Footer may be changed until Finish, except for its Sections.
	Footer Footer
	// Yield is called between short stretches of work.
	Yield func()
	// SectionBytes ends a section whose series have many labels or long ones. It is the writer's memory.
	SectionBytes int

	// pending is the end of the file so far, which begins at the offset taken.
	pending []byte
	taken   int64
	// sectionSeries is maxSectionSeries, except in tests.
	sectionSeries int
	// inMemory says that nothing is to be compressed, and that sections has what would be taken.
	inMemory bool
	sections [][]byte
	// since is that of the last Choice.
	since int64
	// last is the last series that AddBlock added to a delta.
	last    Entry
	draft   draft
	scratch []byte
}

// NewWriter begins a file. The caller must add the series that the footer promises.
func NewWriter(f Footer) *Writer {
	f.Sections = nil
	return &Writer{Footer: f, Yield: func() {}, SectionBytes: MaxSectionBytes, sectionSeries: maxSectionSeries}
}

// Take returns the bytes that have been encoded since the last call.
func (w *Writer) Take() []byte {
	ready := w.pending
	w.pending, w.taken = nil, w.taken+int64(len(ready))
	return ready
}

// Finish ends the file, whose last bytes can then be taken.
func (w *Writer) Finish() {
	w.Rest()
	w.pending = append(w.pending, w.Footer.encode()...)
}

// Add adds series to a delta. They must come in key order. An annex's labels are long texts, and are left out.
func (w *Writer) Add(series []*rows.Handle) {
	d := &w.draft
	eachSeries(series, w.Yield, func(s *rows.Series) {
		w.makeRoom(s.Key, w.Footer.Delta.MinTime, w.Footer.Delta.MaxTime)
		t := d.tenant(s.Tenant)
		if d.posted = append(d.posted, t.all); !rows.IsAnnex(s.Tenant) {
			d.posted = d.appendTerms(d.posted, t, s.Labels)
		}
		d.endSeries(Entry{s.Key, PrintOf(s)})
	})
}

// Choice is some of a part's series: those at Keys, but for the tenants that Skip, if set, reports.
type Choice struct {
	Keys extent.Ranges
	Skip func(tenant string) bool
	// Since is a time before which they have no rows. A section has only series that were added with the same, and begins no earlier.
	Since int64
}

// AddBlock adds the chosen series of a block to the file. A key below the last one begins a new section,
// so blocks in key order make the best file. A delta stays Distinct only while the keys ascend.
func (w *Writer) AddBlock(block *part.Contents, choice Choice) error {
	table, err := block.Labels()
	if err != nil {
		return err
	}
	if choice.Since != w.since {
		w.endSection()
		w.since = choice.Since
	}
	var (
		d       = &w.draft
		entries []int
		lender  part.Borrower
		// Each distinct label of the block is looked up once for a tenant and section, however many series have it.
		terms   []termID
		lookups = make([]struct {
			tenant   *tenantTerms
			from, to int
		}, table.Len())
	)
	for i := range block.Len() {
		if !choice.Keys.Contains(block.Key(i)) || (choice.Skip != nil && choice.Skip(table.Tenant(i))) {
			continue
		}
		if i%keysPerPage == 0 {
			w.Yield()
		}
		w.makeRoom(block.Key(i), max(block.Block.MinTime, choice.Since), block.Block.MaxTime)
		t := d.tenant(table.Tenant(i))
		d.posted, entries = append(d.posted, t.all), table.AppendEntriesOf(entries[:0], i)
		for _, n := range entries {
			l := &lookups[n]
			if l.tenant != t {
				l.tenant, l.from = t, len(terms)
				terms = d.appendTerms(terms, t, table.Entry(n))
				l.to = len(terms)
			}
			d.posted = append(d.posted, terms[l.from:l.to]...)
		}
		entry := Entry{Key: block.Key(i)}
		if delta := w.Footer.Delta; delta != nil {
			series, err := lender.Borrow(block, i)
			if err != nil {
				return err
			}
			entry.Print = PrintOf(series)
			delta.Distinct, w.last = delta.Distinct && (w.last.Print == 0 || w.last.Key.Less(entry.Key)), entry
		}
		d.endSeries(entry)
	}
	return nil
}

// Break ends the section unless it is small, so that the keys before and after can be copied apart.
func (w *Writer) Break() {
	if len(w.draft.entries) >= fewSeries {
		w.endSection()
	}
}

// Rest ends the section, and gives up the memory that it took.
func (w *Writer) Rest() {
	w.endSection()
	w.draft.release()
}

// makeRoom readies the draft for a series with this key, whose rows lie between two times.
func (w *Writer) makeRoom(key extent.Key, minTime, maxTime int64) {
	d := &w.draft
	if n := len(d.entries); n > 0 && (n == w.sectionSeries || d.bytes() >= w.SectionBytes || key.Less(d.entries[n-1].Key)) {
		w.endSection()
	}
	if cap(d.entries) == 0 {
		d.borrow()
	}
	if len(d.entries) == 0 {
		d.minTime, d.maxTime = minTime, maxTime
	}
	d.minTime, d.maxTime = min(d.minTime, minTime), max(d.maxTime, maxTime)
}

// endSection encodes the draft. Pages of terms lie together, apart from their
// postings, so that listing a label's values reads none of those.
func (w *Writer) endSection() {
	d, isDelta := &w.draft, w.Footer.Delta != nil
	if len(d.entries) == 0 {
		return
	}
	pages := d.pages(w.Yield)
	w.pending = slices.Grow(w.pending, len(d.entries)*usualEntryBytes+len(d.pageTerms)+len(d.pagePostings)+len(pages)*usualHeadBytes)
	var head []byte
	for entries := range slices.Chunk(d.entries, keysPerPage) {
		w.scratch = appendEntries(w.scratch[:0], entries, isDelta)
		head = w.put(w.scratch, false).append(appendKey(head, entries[0].Key))
	}
	postings := make([]piece, len(pages))
	for i, page := range pages {
		postings[i] = w.put(page.postings.of(d.pagePostings), !isDelta)
	}
	for i, page := range pages {
		head = postings[i].append(w.put(page.terms.of(d.pageTerms), !w.inMemory).append(fields.AppendSized(head, page.from)))
	}
	w.Footer.Sections = append(w.Footer.Sections, Section{
		Keys:    extent.Range{First: d.entries[0].Key, Last: d.entries[len(d.entries)-1].Key},
		MinTime: d.minTime, MaxTime: d.maxTime, Series: len(d.entries), headAt: w.put(head, !w.inMemory), valid: extent.All,
	})
	if d.reset(); w.inMemory {
		w.sections = append(w.sections, w.Take())
	}
}

func (w *Writer) put(plain []byte, compress bool) piece {
	w.Yield()
	at := len(w.pending)
	if compress {
		w.pending = part.AppendText(w.pending, plain)
	} else {
		w.pending = part.AppendPlainText(w.pending, plain)
	}
	return piece{w.taken + int64(at), int64(len(w.pending) - at), xxh3.Hash(w.pending[at:])}
}
