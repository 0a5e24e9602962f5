package pace

import "time"

// Repairing reports whether the node has lately fetched or supplied rows that were short of a copy.
func (b *Budget) Repairing() bool {
	p := b.processors
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rt.Uptime() < p.repairTill
}

// Cold notes that the node has just started, and that for so long requests will go to others if they can.
func (b *Budget) Cold(d time.Duration) { b.coldTill.Store(int64(b.cfg.Runtime.Uptime() + d)) }

// Bypassed reports whether the node is cold or spared, and no query has lately read its rows all the same.
func (b *Budget) Bypassed() bool {
	return b != nil && int64(b.cfg.Runtime.Uptime()) < max(b.coldTill.Load(), b.sparedTill.Load()) && !b.demand().queries
}

// IndexingWidth returns how many tasks may index new rows or series, of which so many tasks' worth are waiting.
// That work takes no turn, so beside other tenants one's flood would otherwise fill the processors with it.
func (b *Budget) IndexingWidth(backlog int) int {
	if b == nil {
		return 1
	}
	all := b.processors.count
	if !b.Shares.shared() {
		return all
	}
	return min(max(backlog, all/4, 1), all)
}

// Serving reports whether the node has lately had requests.
func (b *Budget) Serving() bool { return b.demand().any() }
