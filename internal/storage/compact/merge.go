package compact

import (
	"iter"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// run makes the step's blocks for w, and returns how many input rows went into them.
func (st step) run(sources []*source, w *part.Writer) (piece *part.Piece, rowsIn int64, err error) {
	if st.from != nil {
		for _, b := range st.blocks {
			rowsIn += b.Rows
		}
		piece, err = st.from.reader.Copy(st.blocks)
		return piece, rowsIn, st.from.blame(err)
	}
	var m merger
	if piece, err = w.Encode(func(w *part.Writer) error { return m.merge(sources, st.keys, w) }); err != nil {
		return nil, 0, err
	}
	return piece, m.rowsIn, m.written.check(piece)
}

// merger merges the series of one key range.
type merger struct {
	rowsIn  int64
	written fingerprint // of what the output must hold

	names     part.Borrower
	sum, next rows.Samples
	inputs    []seriesInput
	// purges is scratch for an erase.
	purges tenant.Purges
}

func (m *merger) merge(sources []*source, keys extent.Range, w *part.Writer) error {
	var queues [][]entry
	for _, s := range sources {
		var queue []entry
		for e, err := range s.entries(keys) {
			if err != nil {
				return err
			}
			queue = append(queue, e)
		}
		queues = append(queues, queue)
	}
	var same []entry
	for {
		if queues = slices.DeleteFunc(queues, func(q []entry) bool { return len(q) == 0 }); len(queues) == 0 {
			return nil
		}
		key := queues[0][0].key()
		for _, q := range queues[1:] {
			if q[0].key().Less(key) {
				key = q[0].key()
			}
		}
		same = same[:0]
		for i, q := range queues {
			for ; len(q) > 0 && q[0].key() == key; q = q[1:] {
				same = append(same, q[0])
				q[0] = entry{} // a block's labels may expand a hundredfold, so it must go once it is merged
			}
			queues[i] = q
		}
		if err := m.mergeKey(same, w); err != nil {
			return err
		}
	}
}

// mergeKey writes the entries of one key. They are nearly always one series.
func (m *merger) mergeKey(entries []entry, w *part.Writer) error {
	type group struct {
		series  *rows.Series
		entries []entry
	}
	groups := make([]group, 0, 1)
	for len(entries) > 0 {
		names := &m.names
		if len(groups) > 0 {
			names = new(part.Borrower)
		}
		series, err := names.Borrow(entries[0].contents, entries[0].i)
		if err != nil {
			return entries[0].source.blame(err)
		}
		n := 1 // entries[:n] are of this series
		for i := 1; i < len(entries); i++ {
			if is, err := entries[i].contents.Is(entries[i].i, series); err != nil {
				return entries[i].source.blame(err)
			} else if is {
				entries[n], entries[i] = entries[i], entries[n]
				n++
			}
		}
		groups, entries = append(groups, group{series, entries[:n]}), entries[n:]
	}
	slices.SortFunc(groups, func(a, b group) int { return rows.Compare(a.series, b.series) })
	for _, g := range groups {
		if err := m.mergeSeries(g.series, g.entries, w); err != nil {
			return err
		}
	}
	return nil
}

// seriesInput is what is left to read of an entry.
type seriesInput struct {
	source *source
	pages  part.Pages
	// floor is no greater than any of its rows.
	floor rows.Row
}

// mergeSeries writes the union of the entries' rows, and notes what must have been written.
// It reads whichever page comes next, and writes the rows that precede all the unread ones, so it never holds a long series whole.
func (m *merger) mergeSeries(series *rows.Series, entries []entry, w *part.Writer) error {
	if m.purges = entries[0].source.purgesOf[series.Tenant].Selecting(series, m.purges); len(m.purges) > 0 {
		return m.eraseSeries(series, w, entries[0], m.purges)
	}
	m.inputs = m.inputs[:0]
	for _, e := range entries {
		pages := e.contents.Pages(e.i)
		m.inputs = append(m.inputs, seriesInput{e.source, pages, rows.Row{Time: pages.First()}})
	}
	m.sum.Reset()
	var hash uint64
	for unwritten := 0; len(m.inputs) > 0; {
		at := earliest(m.inputs)
		in := &m.inputs[at]
		if unwritten >= part.RunBytes {
			n := m.sum.Search(in.floor)
			if err := w.Extend(series, new(m.sum.Prefix(n))); err != nil {
				return err
			}
			m.sum.DropPrefix(n)
			unwritten = 0
		}
		m.next.Reset()
		bytes, err := in.pages.Read(&m.next)
		if err != nil {
			return in.source.blame(err)
		}
		hash += hashRows(&m.next) - hashShared(&m.sum, &m.next)
		m.sum.Merge(&m.next)
		m.rowsIn, unwritten = m.rowsIn+int64(m.next.Len()), unwritten+bytes

		if !in.pages.More() {
			m.inputs = slices.Delete(m.inputs, at, at+1)
		} else if in.floor = m.next.Row(m.next.Len() - 1); in.floor.Time < in.pages.First() {
			in.floor = rows.Row{Time: in.pages.First()}
		}
	}
	m.written.add(series, hash)
	return w.Extend(series, &m.sum)
}

// earliest returns the index of the input with the least floor.
func earliest(inputs []seriesInput) (at int) {
	for i := 1; i < len(inputs); i++ {
		if a, b := &inputs[i].floor, &inputs[at].floor; a.Time <= b.Time && a.Compare(*b) < 0 {
			at = i
		}
	}
	return at
}

// runs yields the entry's rows from a time on, as Contents.Runs does.
func (e entry) runs(minT int64, into *rows.Samples) iter.Seq2[*rows.Samples, error] {
	return e.contents.Runs(e.i, minT, math.MaxInt64, into)
}
