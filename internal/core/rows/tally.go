package rows

// SeriesTally adds up the memory of interned series, each once. The zero value is empty.
type SeriesTally struct {
	// Bytes is the sum so far.
	Bytes int64
	seen  refSet
}

// Add counts those of the series that it has not seen.
func (t *SeriesTally) Add(series []*Series) {
	for _, s := range series {
		if t.seen.add(s.Ref) {
			t.Bytes += s.bytes()
		}
	}
}
