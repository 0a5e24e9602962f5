package shelving

// Undealt is the bytes that are due to get other holders, and have none yet. Nodes are given only so much to copy at once.
type Undealt struct {
	// Short is those of lost copies, and Moving those that leave a node which is draining or shares a zone.
	Short, Moving int64
}

// countUndealt notes what the plan leaves to later ones.
func (p *planner) countUndealt() {
	for _, s := range p.shelves {
		for place, n := range s.keepers {
			switch why := p.whyVacant(s, n); {
			case why == whyWiped: // it keeps those that it is not relieved of
			case why != "":
				p.Undealt.Short += s.closed
			case n.Draining, s.keepers.crowd(place, n.Site()) > 0 && p.whyLeave(s.keepers, place) == whyCrowded:
				p.Undealt.Moving += s.closed
			}
		}
	}
}
