package repair

import "context"

// finishStarting waits up to a second for the node's first repair. Until then, comparisons do not go through
// the closed days one by one: the keepers are comparing the same days, and most differences are about to end.
func (r *Repairer) finishStarting(ctx context.Context) {
	r.cfg.Fetcher.AwaitRepairs(ctx)
	r.starting.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pokePartners()
}

// pokePartners surveys every partner, and has each survey this node. The caller holds r.mu.
func (r *Repairer) pokePartners() {
	for _, p := range r.partners {
		p.untold.Poke = true
		p.wake.Notify()
	}
}

// Surveyed reports whether every partner has answered once, or failed to. It implements fetch.Wanter.
func (r *Repairer) Surveyed() bool {
	alone := r.view.Ready() && len(r.view.Mine()) == 0
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.partners {
		if len(p.holdings) == 0 && p.contact.state != failing {
			return false
		}
	}
	return alone || len(r.partners) > 0
}
