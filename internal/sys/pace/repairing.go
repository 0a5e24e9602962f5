package pace

// Repairing reports whether the node has lately fetched or supplied rows that were short of a copy.
func (b *Budget) Repairing() bool {
	p := b.processors
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rt.Uptime() < p.repairTill
}

// Serving reports whether the node has lately had requests.
func (b *Budget) Serving() bool { return b.demand().any() }
