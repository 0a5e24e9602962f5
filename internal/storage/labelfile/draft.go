package labelfile

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// termBytes and postingBytes estimate the memory of a draft, spare capacity included.
const termBytes, postingBytes = 96, 7

// draft is the section that is being filled. It notes the terms of each series in one flat list, and inverts that at the end.
type draft struct {
	minTime, maxTime int64
	entries          []Entry
	tenants          map[string]*tenantTerms
	terms            []draftTerm
	textBytes        int
	// posted has the terms of one series after another, and ends where each series' end.
	posted []termID
	ends   []int32
	// ordinals is spare room for invert.
	ordinals []ordinal
	// pageTerms and pagePostings have those of all the pages, one after another.
	pageTerms, pagePostings []byte
}

// spareDrafts has empty drafts. Heads and flushes make several files in a second, and growing theirs was much of a node's garbage.
var spareDrafts sync.Pool

// borrow gives a draft that has no memory that of a spare one.
func (d *draft) borrow() {
	if spare, ok := spareDrafts.Get().(*draft); ok {
		*d = *spare
	}
}

// release offers the memory of an empty draft to others.
func (d *draft) release() {
	if cap(d.entries) > 0 {
		spareDrafts.Put(new(*d))
	}
	*d = draft{}
}

// termID is a position in draft.terms.
type termID = int32

type draftTerm struct {
	text     string
	ordinals []ordinal // set by invert
}

// tenantTerms finds the terms of one tenant.
type tenantTerms struct {
	name   string
	all    termID
	labels map[string]*labelTerms
	// recent has the labels of the last series, in order. The next usually has the same.
	recent []*labelTerms
}

type labelTerms struct {
	name   string
	any    termID
	values map[string]termID
	// last is the value that was looked up last, and lastID its term.
	last   string
	lastID termID
}

func (d *draft) bytes() int { return d.textBytes + termBytes*len(d.terms) + postingBytes*len(d.posted) }

// reset empties the draft, and keeps its memory.
func (d *draft) reset() {
	clear(d.terms)
	*d = draft{
		entries: d.entries[:0], terms: d.terms[:0], posted: d.posted[:0], ends: d.ends[:0], ordinals: d.ordinals,
		pageTerms: d.pageTerms[:0], pagePostings: d.pagePostings[:0],
	}
}

// newTerm adds the term that is prefix and then word. It also returns a copy of the word.
func (d *draft) newTerm(prefix []byte, word string) (termID, string) {
	text := fields.View(append(append(make([]byte, 0, len(prefix)+len(word)), prefix...), word...))
	d.terms, d.textBytes = append(d.terms, draftTerm{text: text}), d.textBytes+len(text)
	return termID(len(d.terms) - 1), text[len(prefix):]
}

func (d *draft) tenant(name string) *tenantTerms {
	t := d.tenants[name]
	if t == nil {
		if d.tenants == nil {
			d.tenants = map[string]*tenantTerms{}
		}
		t = &tenantTerms{name: strings.Clone(name), labels: map[string]*labelTerms{}}
		t.all, _ = d.newTerm(appendAllTerm(nil, name), "")
		d.tenants[t.name] = t
	}
	return t
}

// appendTerms appends the two terms of each of some encoded labels.
func (d *draft) appendTerms(ids []termID, t *tenantTerms, labels string) []termID {
	var prefix [128]byte
	for i := 0; ; i++ {
		name, value, rest, ok := rows.CutLabel(labels)
		if labels = rest; !ok {
			return ids
		}
		if i == len(t.recent) {
			t.recent = append(t.recent, d.label(t, name))
		} else if t.recent[i].name != name {
			t.recent[i] = d.label(t, name)
		}
		l := t.recent[i]
		if l.last != value {
			if l.lastID, ok = l.values[value]; ok {
				text := d.terms[l.lastID].text
				l.last = text[len(text)-len(value):]
			} else {
				l.lastID, l.last = d.newTerm(appendValuePrefix(prefix[:0], t.name, name), value)
				l.values[l.last] = l.lastID
			}
		}
		ids = append(ids, l.any, l.lastID)
	}
}

func (d *draft) label(t *tenantTerms, name string) *labelTerms {
	l := t.labels[name]
	if l == nil {
		l = &labelTerms{values: map[string]termID{}}
		l.any, l.name = d.newTerm(appendNamePrefix(nil, t.name), name)
		t.labels[l.name] = l
	}
	return l
}

// endSeries ends a series whose terms have been appended to posted.
func (d *draft) endSeries(e Entry) {
	d.entries, d.ends = append(d.entries, e), append(d.ends, int32(len(d.posted)))
}

// invert gives each term its ordinals, and sorts the terms.
func (d *draft) invert(yield func()) {
	const step = 1 << 16
	next := make([]int32, len(d.terms))
	for posted := range slices.Chunk(d.posted, step) {
		yield()
		for _, id := range posted {
			next[id]++
		}
	}
	d.ordinals = slices.Grow(d.ordinals[:0], len(d.posted))[:len(d.posted)]
	var at, from, compared int32
	for id, series := range next {
		next[id], d.terms[id].ordinals, at = at, d.ordinals[at:at+series], at+series
	}
	for n, end := range d.ends {
		if n%keysPerPage == 0 {
			yield()
		}
		for _, id := range d.posted[from:end] {
			d.ordinals[next[id]] = ordinal(n)
			next[id]++
		}
		from = end
	}
	slices.SortFunc(d.terms, func(a, b draftTerm) int {
		if compared++; compared%keysPerPage == 0 {
			yield()
		}
		return strings.Compare(a.text, b.text)
	})
}

// draftPage is an encoded page of terms. Its first term is at or after from, and all earlier pages' are before that.
type draftPage struct {
	from            string
	terms, postings stretch
}

// stretch is a page's share of the draft's pageTerms or pagePostings.
type stretch struct{ from, to int }

func (s stretch) of(all []byte) []byte { return all[s.from:s.to] }

// pages encodes the terms, which ends the draft's use until it is reset.
func (d *draft) pages(yield func()) (pages []draftPage) {
	var (
		page     *draftPage
		previous string
	)
	d.invert(yield)
	for _, t := range d.terms {
		yield()
		termsAt, postingsAt := len(d.pageTerms), len(d.pagePostings)
		d.pagePostings = appendPostings(d.pagePostings, slices.Compact(t.ordinals))
		shared := commonPrefix(previous, t.text)
		if page == nil || termsAt-page.terms.from+len(d.pagePostings)-page.postings.from > pageBytes {
			pages = append(pages, draftPage{from: t.text[:shared+1], terms: stretch{from: termsAt}, postings: stretch{from: postingsAt}})
			page, shared = &pages[len(pages)-1], 0
		}
		d.pageTerms = fields.AppendSized(fields.AppendCount(d.pageTerms, shared), t.text[shared:])
		d.pageTerms = fields.AppendCount(d.pageTerms, len(d.pagePostings)-postingsAt)
		page.terms.to, page.postings.to, previous = len(d.pageTerms), len(d.pagePostings), t.text
	}
	return pages
}

// NewMemoryWriter begins a delta that is only kept in memory, and so says nothing of days or writes.
func NewMemoryWriter() *Writer {
	w := NewWriter(Footer{Delta: &Delta{}})
	w.inMemory = true
	return w
}

// Size returns the bytes that have been encoded so far.
func (w *Writer) Size() int64 { return w.taken + int64(len(w.pending)) }

// File ends what NewMemoryWriter began. The result is searched with a nil reader.
func (w *Writer) File() *File {
	w.Rest()
	f := &File{Footer: w.Footer, memory: bytes.Join(w.sections, nil)}
	f.Size = int64(len(f.memory))
	for i, described := range f.Sections {
		f.Sections[i].decoded = f.open(nil, described).head
	}
	return f
}
