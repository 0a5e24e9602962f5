package rows

// SeriesTally adds up the memory that interned series keep alive, which is that of their pages. The zero value is empty.
type SeriesTally struct {
	// Bytes is the sum so far.
	Bytes int64
	// counted is each page's share of that, by its first ref. A page may have grown since.
	counted map[uint64]int64
}

// Add counts those of the series that it has not seen.
func (t *SeriesTally) Add(series []*Handle) {
	if t.counted == nil {
		t.counted = map[uint64]int64{}
	}
	var last *header
	for _, h := range series {
		if h.index != unnumbered && h.header() != last {
			last = h.header()
			bytes := last.memory()
			t.Bytes += bytes - t.counted[last.firstRef]
			t.counted[last.firstRef] = bytes
		}
	}
}
