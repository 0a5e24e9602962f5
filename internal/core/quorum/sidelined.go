package quorum

// Sidelined returns the member that counts for nothing only because its seat is moving, or "". If one of the other two
// fails meanwhile, control abandons the move within seconds, and the shard has two again. So requests wait for that.
func (r *Record) Sidelined() NodeID {
	if r.Move == nil || r.Member(r.Move.Leaving).Forgotten {
		return ""
	}
	return r.Move.Leaving
}
