package repair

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
