package labelfile

import (
	"encoding/binary"
	"io"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// keysPerPage is how many series' entries are read together.
	keysPerPage = 512
	// prefetchSeries are brought into the processor's cache together.
	prefetchSeries = 32
	wordBytes      = 8
)

// Entry is what a file has of one series beside its labels.
type Entry struct {
	Key extent.Key
	// Print tells apart the series that share a key. It is 0 unless the file is a delta.
	Print uint64
}

// PrintOf returns a second hash of a series, which is never 0.
func PrintOf(s *rows.Series) uint64 {
	return xxh3.HashStringSeed(s.Labels, xxh3.HashString(s.Tenant)) | 1
}

// AppendEntriesOf appends the entries that a delta has for some series. It calls yield now and then.
func AppendEntriesOf(entries []Entry, series []*rows.Handle, yield func()) []Entry {
	eachSeries(series, yield, func(s *rows.Series) { entries = append(entries, Entry{s.Key, PrintOf(s)}) })
	return entries
}

// eachSeries calls f with each series, which is valid until the next, and yield now and then.
func eachSeries(series []*rows.Handle, yield func(), f func(*rows.Series)) {
	var s rows.Series
	var text []byte
	for group := range slices.Chunk(series, prefetchSeries) {
		yield()
		rows.Prefetch(group)
		for _, h := range group {
			text = h.AppendLabels(text[:0])
			s = rows.Series{Key: h.Key, Tenant: h.Tenant(), Labels: fields.View(text)}
			f(&s)
		}
	}
}

// appendEntries encodes a page. It writes each high half once, since that is the same for all the series of a metric.
func appendEntries(dst []byte, entries []Entry, prints bool) []byte {
	for i := 0; prints && i < len(entries); i++ {
		dst = binary.LittleEndian.AppendUint64(dst, entries[i].Print)
	}
	for len(entries) > 0 {
		n := 1
		for n < len(entries) && entries[n].Key.Hi == entries[0].Key.Hi {
			n++
		}
		dst = binary.LittleEndian.AppendUint64(fields.AppendCount(dst, n), entries[0].Key.Hi)
		for _, e := range entries[:n] {
			dst = binary.LittleEndian.AppendUint64(dst, e.Key.Lo)
		}
		entries = entries[n:]
	}
	return dst
}

// keyRun is the place that a section's reader has reached in a page of entries. It decodes only those that are asked for.
type keyRun struct {
	// The run has the ordinals from first up to end, and the page those up to pageEnd.
	first, end, pageEnd int
	high                uint64
	lows, prints        []byte
	// rest has the page's later runs.
	rest fields.Cursor
}

// runAt moves to the run that has ordinal n, and reports whether it could. It is quickest for ascending ordinals.
func (s *section) runAt(n int) bool {
	r := &s.run
	if n < r.first || n >= r.pageEnd {
		start := n - n%keysPerPage
		*r = keyRun{first: start, end: start, pageEnd: min(start+keysPerPage, s.Series)}
		if r.rest.Rest = s.load(s.keyPages[n/keysPerPage].keys); s.file.Delta != nil {
			r.prints = r.rest.Take(wordBytes * (r.pageEnd - start))
		}
	}
	for n >= r.end && s.err == nil {
		count := r.rest.Count(r.pageEnd - r.end)
		r.first, r.end, r.high = r.end, r.end+count, r.rest.Uint64()
		if r.lows = r.rest.Take(wordBytes * count); r.rest.Failed {
			s.fail(damaged("malformed keys"))
		}
	}
	return s.err == nil
}

func (r *keyRun) key(n int) extent.Key {
	return extent.Key{Hi: r.high, Lo: binary.LittleEndian.Uint64(r.lows[wordBytes*(n-r.first):])}
}

// entry returns that of ordinal n.
func (s *section) entry(n int) (e Entry) {
	if !s.runAt(n) {
		return e
	}
	if e.Key = s.run.key(n); s.file.Delta != nil {
		e.Print = binary.LittleEndian.Uint64(s.run.prints[wordBytes*(n%keysPerPage):])
	}
	return e
}

// pageBefore returns the last page that begins before a key, or -1.
func (s *section) pageBefore(key extent.Key) int {
	return sort.Search(len(s.keyPages), func(i int) bool { return !s.keyPages[i].first.Less(key) }) - 1
}

// seek returns the first ordinal from n on whose key is not below key, or the number of series.
func (s *section) seek(n int, key extent.Key) int {
	if next := n/keysPerPage + 1; next < len(s.keyPages) && s.keyPages[next].first.Less(key) {
		n = max(n, s.pageBefore(key)*keysPerPage)
	}
	for r := &s.run; n < s.Series && s.runAt(n); n = r.end {
		if !r.key(n).Less(key) {
			return n
		}
		if !r.key(r.end - 1).Less(key) {
			return n + sort.Search(r.end-n, func(i int) bool { return !r.key(n + i).Less(key) })
		}
	}
	return s.Series
}

// Find calls found with the position of each of some sorted entries that a delta lists.
// It reports whether the delta has another series on one of their keys.
func (f *File) Find(from io.ReaderAt, sorted []Entry, found func(i int)) (clash bool, err error) {
	for _, described := range f.Sections {
		i := sort.Search(len(sorted), func(i int) bool { return !sorted[i].Key.Less(described.Keys.First) })
		if i == len(sorted) || described.Keys.Last.Less(sorted[i].Key) {
			continue
		}
		s := f.open(from, described)
		for first, end := 0, 0; i < len(sorted) && !described.Keys.Last.Less(sorted[i].Key) && s.err == nil; i++ {
			if i == 0 || sorted[i].Key != sorted[i-1].Key {
				first = s.seek(end, sorted[i].Key)
			}
			for end = first; end < s.Series; end++ {
				listed := s.entry(end)
				if listed.Key != sorted[i].Key || s.err != nil {
					break
				}
				if listed.Print == sorted[i].Print {
					found(i)
				} else {
					clash = true
				}
			}
		}
		if s.err != nil {
			return false, s.err
		}
	}
	return clash, nil
}
