package extent

// Tally counts, up to three, how many of some extents have each write. The zero value has counted none.
type Tally struct {
	// Once is what at least one of them has, Twice what at least two have, and so on. Each contains the next.
	Once, Twice, Thrice Extent
}

// Add counts one more extent.
func (t *Tally) Add(e Extent) {
	t.Thrice = t.Thrice.Union(t.Twice.Intersect(e))
	t.Twice = t.Twice.Union(t.Once.Intersect(e))
	t.Once = t.Once.Union(e)
}

// AtLeast returns what n or more of the extents have, for n from 1 to 3.
func (t *Tally) AtLeast(n int) Extent { return [...]Extent{t.Once, t.Twice, t.Thrice}[n-1] }
