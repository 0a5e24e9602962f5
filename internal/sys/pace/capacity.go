package pace

// Capacity is what a disk has been found to do, in bytes a second. Zero is not known.
type Capacity struct {
	Reads  int64 `cbor:",omitempty"`
	Writes int64 `cbor:",omitempty"`
}

// IsLike reports whether two capacities differ by too little to matter.
func (c Capacity) IsLike(o Capacity) bool {
	like := func(a, b int64) bool { return a == b || alike(float64(a), float64(b)) }
	return like(c.Reads, o.Reads) && like(c.Writes, o.Writes)
}

// Capacity returns the last that was measured twice alike, or else the one that was recalled.
func (b *Budget) Capacity() Capacity {
	of := func(l *lane) int64 {
		l.mu.Lock()
		defer l.mu.Unlock()
		return int64(l.rate.confirmed)
	}
	return Capacity{of(b.reads), of(b.writes)}
}

// Recall takes up the Capacity of an earlier start, so that this one need not fill the disk to learn it.
// If the disk has become faster, the limit climbs past that within ten seconds, and ever faster.
func (b *Budget) Recall(c Capacity) {
	recall := func(l *lane, bytes int64) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if capacity := float64(bytes); bytes >= minCapacity && l.rate.limit == 0 {
			l.rate = rate{limit: l.shares.usual * capacity, capacity: capacity, confirmed: capacity, step: shyStep}
		}
	}
	recall(b.reads, c.Reads)
	recall(b.writes, c.Writes)
}
