package ruler

// A node of cluster version 7 fills in missed slots, and holds single rules for as long as their senders are behind.

// owes reports whether the group's last evaluator was such a node, and had slots to fill in.
func (p progress) owes() bool { return p.Settled < p.Finished }

// waitAt returns the group's wait for its next evaluator. Such a node does not tell of rules that it holds, but it then owes slots.
func (p progress) waitAt(now int64) catchUp {
	if p.owes() {
		return p.Wait.again(now)
	}
	return p.Wait
}

// waitEndOf returns the end of the wait of a group that has a held rule. Such a node names none, and it has not come yet.
func waitEndOf(state GroupState, now int64) int64 {
	if state.WaitEnd == 0 {
		return now
	}
	return state.WaitEnd
}

// endPledges drops those whose writes such a node has confirmed, or has not begun.
func (h heldPledges) endPledges(ended []pledge) {
	for _, p := range ended {
		if h.byID[p.id()].Answer == p.Answer {
			delete(h.byID, p.id())
		}
	}
}
