package pace

import "time"

// Repairing reports whether the node has lately fetched or supplied rows that were short of a copy.
func (b *Budget) Repairing() bool {
	p := b.processors
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rt.Uptime() < p.repairTill
}

// KeepHeadStart has routine work go on giving a repair its head start for a moment. It is for copies that are soon over.
func (b *Budget) KeepHeadStart() {
	if b == nil {
		return
	}
	p := b.processors
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.rt.Uptime(); now < p.headStartTill {
		p.headStartTill = min(max(p.headStartTill, now+maxYields*yieldTime), p.repairBegan+longestHeadStart)
	}
}

// HealsFirst reports whether requests go round the node while a repair has its head start. Whatever only they need can then wait.
func (b *Budget) HealsFirst() bool { return b.Bypassed() && b.processors.repairIsYoung() }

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
