package extent

// Tally counts, up to two, how many of some extents have each write. The zero value has counted none.
type Tally struct {
	// Once is what at least one of them has, and Twice what at least two have. Once contains Twice.
	Once, Twice Extent
}

// Add counts one more extent.
func (t *Tally) Add(e Extent) {
	t.Twice = t.Twice.Union(t.Once.Intersect(e))
	t.Once = t.Once.Union(e)
}
