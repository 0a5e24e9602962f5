package control

// isBorneOut reports whether most of the nodes that have seats have beaten in this term. Until then the records
// may be from an old disk, and lack a node that has joined since: a beat from one that knows better is not admitted.
func (t *term) isBorneOut(s *state) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var seated, heard int
	for _, id := range s.ids {
		if len(s.involving[id]) == 0 || s.nodes[id].Node.Forgotten {
			continue
		}
		if seated++; t.presence(id).beat != nil {
			heard++
		}
	}
	return 2*heard > seated
}
