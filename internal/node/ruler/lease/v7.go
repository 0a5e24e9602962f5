package lease

// endPledges drops those whose writes a node of cluster version 7 has confirmed, or has not begun.
func (h heldPledges) endPledges(ended []Pledge) {
	for _, p := range ended {
		if h.byID[p.id()].Answer == p.Answer {
			delete(h.byID, p.id())
		}
	}
}
