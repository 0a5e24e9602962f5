package compact

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// run makes the step's blocks for w, and returns how many input rows went into them.
func (st step) run(sources []*source, w *part.Writer) (piece *part.Piece, rowsIn int64, err error) {
	if st.from != nil {
		raw := make([]byte, part.Bytes(st.blocks))
		if err := st.from.reader.ReadRaw(st.blocks, raw); err != nil {
			return nil, 0, st.from.blame(err)
		}
		for _, b := range st.blocks {
			rowsIn += b.Rows
		}
		piece, err = w.Encode(func(w *part.Writer) error { return w.AddBlocks(st.blocks, raw) })
		return piece, rowsIn, err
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
		if err := m.mergeSeries(g.series, g.entries); err != nil {
			return err
		}
		if err := w.Add(g.series, &m.sum); err != nil {
			return err
		}
	}
	return nil
}

// mergeSeries sets m.sum to the union of the entries' rows, and notes what must be written.
func (m *merger) mergeSeries(series *rows.Series, entries []entry) error {
	if purges := entries[0].source.purges; len(purges) > 0 {
		if p, purged := purges.Of(series.Tenant); purged {
			return m.eraseSeries(series, entries[0], p.Before)
		}
	}
	m.sum.Reset()
	var hash uint64
	var n int
	for _, e := range entries {
		if err := e.read(&m.next); err != nil {
			return err
		}
		hash, n = hash+hashRows(&m.next), n+m.next.Len()
		m.sum.Merge(&m.next)
	}
	m.rowsIn += int64(n)
	if m.sum.Len() < n {
		// Identical rows collapsed. Only now must each be looked for.
		for _, e := range entries {
			if err := e.read(&m.next); err != nil {
				return err
			}
			if !contains(&m.sum, &m.next) {
				return errRowsLost
			}
		}
		hash = hashRows(&m.sum)
	}
	m.written.add(series, hash)
	return nil
}

func (e entry) read(into *rows.Samples) error {
	return e.source.blame(e.contents.Samples(e.i, math.MinInt64, math.MaxInt64, into))
}
