package labelfile

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// maxSectionBytes ends a section whose series have many labels or long ones. It is the writer's memory.
	maxSectionBytes = 8 << 20
	// termBytes and postingBytes estimate that memory, spare capacity included.
	termBytes, postingBytes = 80, 3
	// pageBytes ends a page of terms, counting their postings.
	pageBytes = 8 << 10
)

// Writer encodes a file into memory, from which the caller takes it bit by bit.
type Writer struct {
	footer Footer
	// pending is the end of the file so far, which begins at the offset taken.
	pending []byte
	taken   int64
	// sectionSeries is maxSectionSeries, except in tests.
	sectionSeries int
	draft         *draft
	scratch       []byte
}

// draft is the section that is being filled.
type draft struct {
	minTime, maxTime int64
	keys             []extent.Key
	terms            map[string]*[]ordinal
	bytes            int
}

// NewWriter begins a file. The caller must add every series that has rows in e, and no other.
func NewWriter(day extent.Day, e extent.Extent) *Writer {
	return &Writer{footer: Footer{Day: day, Extent: e}, sectionSeries: maxSectionSeries}
}

// Take returns the bytes that have been encoded since the last call.
func (w *Writer) Take() []byte {
	ready := w.pending
	w.pending, w.taken = nil, w.taken+int64(len(ready))
	return ready
}

// Finish ends the file, whose last bytes can then be taken.
func (w *Writer) Finish() {
	w.endSection()
	w.pending = append(w.pending, w.footer.encode()...)
}

// AddBlock adds the series that a block has in keys. A key below the last one
// begins a new section, so blocks in key order make the best file.
func (w *Writer) AddBlock(block *part.Contents, keys extent.Ranges) error {
	table, err := block.Labels()
	if err != nil {
		return err
	}
	var (
		borrower part.Borrower
		entries  []int
		run      *tenantRun
		// Each distinct label of the block is looked up once in a run, however many series have it.
		lookups = make([]lookup, table.Len())
	)
	for i := range block.Len() {
		if !keys.Contains(block.Key(i)) {
			continue
		}
		s, err := borrower.Borrow(block, i)
		if err != nil {
			return err
		}
		d := w.draftFor(s.Key, block.Block)
		if run == nil || run.draft != d || run.tenant != s.Tenant {
			w.scratch = appendAllTerm(w.scratch[:0], s.Tenant)
			run = &tenantRun{draft: d, tenant: strings.Clone(s.Tenant), all: d.postingsOf(w.scratch)}
		}
		d.keys = append(d.keys, s.Key)
		d.post(run.all)
		entries = table.AppendEntriesOf(entries[:0], i)
		for _, n := range entries {
			if lookups[n].run != run {
				lookups[n] = w.lookUp(run, table.Entry(n))
			}
			for _, list := range run.lists[lookups[n].from:lookups[n].to] {
				d.post(list)
			}
		}
	}
	return nil
}

// tenantRun is neighbouring series of a block that share a tenant and a section.
type tenantRun struct {
	draft  *draft
	tenant string
	all    *[]ordinal
	lists  []*[]ordinal
}

// lookup is the lists of a run to which a series with one of the block's label entries belongs.
type lookup struct {
	run      *tenantRun
	from, to int
}

func (w *Writer) lookUp(run *tenantRun, labels string) lookup {
	from := len(run.lists)
	for name, value := range rows.AllLabels(labels) {
		w.scratch = append(appendNamePrefix(w.scratch[:0], run.tenant), name...)
		run.lists = append(run.lists, run.draft.postingsOf(w.scratch))
		w.scratch = append(appendValuePrefix(w.scratch[:0], run.tenant, name), value...)
		run.lists = append(run.lists, run.draft.postingsOf(w.scratch))
	}
	return lookup{run, from, len(run.lists)}
}

// draftFor returns the section that takes the next series, which has this key and is in this block.
func (w *Writer) draftFor(key extent.Key, b part.Block) *draft {
	if d := w.draft; d != nil && (len(d.keys) == w.sectionSeries || d.bytes >= maxSectionBytes || key.Less(d.keys[len(d.keys)-1])) {
		w.endSection()
	}
	if w.draft == nil {
		w.draft = &draft{minTime: b.MinTime, maxTime: b.MaxTime, terms: map[string]*[]ordinal{}}
	}
	w.draft.minTime, w.draft.maxTime = min(w.draft.minTime, b.MinTime), max(w.draft.maxTime, b.MaxTime)
	return w.draft
}

func (d *draft) postingsOf(term []byte) *[]ordinal {
	list := d.terms[string(term)]
	if list == nil {
		list = new([]ordinal)
		d.terms[string(term)] = list
		d.bytes += termBytes + len(term)
	}
	return list
}

// post adds the latest series to a list.
func (d *draft) post(list *[]ordinal) {
	if latest := ordinal(len(d.keys) - 1); len(*list) == 0 || (*list)[len(*list)-1] != latest {
		*list = append(*list, latest)
		d.bytes += postingBytes
	}
}

// endSection encodes the draft. Pages of terms lie together, apart from their
// postings, so that listing a label's values reads none of those.
func (w *Writer) endSection() {
	d := w.draft
	if w.draft = nil; d == nil {
		return
	}
	var head []byte
	for keys := range slices.Chunk(d.keys, keysPerPage) {
		head = w.put(encodeKeys(keys)).append(appendKey(head, keys[0]))
	}
	pages := d.pages()
	postings := make([]piece, len(pages))
	for i, page := range pages {
		postings[i] = w.put(page.postings)
	}
	for i, page := range pages {
		head = postings[i].append(w.put(page.terms).append(fields.AppendSized(head, page.from)))
	}
	w.footer.Sections = append(w.footer.Sections, Section{
		Keys:    extent.Range{First: d.keys[0], Last: d.keys[len(d.keys)-1]},
		MinTime: d.minTime, MaxTime: d.maxTime, Series: len(d.keys), headAt: w.put(head),
	})
}

func (w *Writer) put(plain []byte) piece {
	at := len(w.pending)
	w.pending = part.AppendText(w.pending, plain)
	return piece{w.taken + int64(at), int64(len(w.pending) - at), xxh3.Hash(w.pending[at:])}
}

// encodeKeys writes each high half once, since it is the same for all the series of a metric.
func encodeKeys(keys []extent.Key) (dst []byte) {
	for len(keys) > 0 {
		n := 1
		for n < len(keys) && keys[n].Hi == keys[0].Hi {
			n++
		}
		dst = binary.LittleEndian.AppendUint64(fields.AppendCount(dst, n), keys[0].Hi)
		for _, key := range keys[:n] {
			dst = binary.LittleEndian.AppendUint64(dst, key.Lo)
		}
		keys = keys[n:]
	}
	return dst
}

// draftPage is an encoded page of terms. Its first term is at or after from, and all earlier pages' are before that.
type draftPage struct {
	from            string
	terms, postings []byte
}

func (d *draft) pages() (pages []*draftPage) {
	var (
		page     *draftPage
		previous string
		postings []byte
	)
	for _, term := range slices.Sorted(maps.Keys(d.terms)) {
		postings = appendPostings(postings[:0], *d.terms[term])
		shared := commonPrefix(previous, term)
		if page == nil || len(page.terms)+len(page.postings)+len(postings) > pageBytes {
			page = &draftPage{from: term[:shared+1]}
			pages, shared = append(pages, page), 0
		}
		page.terms = fields.AppendSized(fields.AppendCount(page.terms, shared), term[shared:])
		page.terms = fields.AppendCount(page.terms, len(postings))
		page.postings, previous = append(page.postings, postings...), term
	}
	return pages
}
