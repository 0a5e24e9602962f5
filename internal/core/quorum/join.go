package quorum

import "slices"

// Joinable reports whether a record has three ordinary members and nothing else, as a join requires.
func (r *Record) Joinable() bool {
	unusual := func(m Member) bool {
		return m != Member{Node: m.Node, Since: m.Since, Fence: m.Fence, Earlier: m.Earlier}
	}
	return r.Move == nil && len(r.Former)+len(r.Doubts)+len(r.Losses) == 0 && !slices.ContainsFunc(r.Members[:], unusual)
}

// Join returns one record, with no epoch, for two joinable neighbours that have the same members.
// It returns nil for any others. A member is proven in it exactly if it is proven in both (rule 10).
func Join(low, high *Record) *Record {
	if !low.Joinable() || !high.Joinable() || low.Keys.Last.Next() != high.Keys.First {
		return nil
	}
	joined := &Record{Keys: low.Keys}
	joined.Keys.Last = high.Keys.Last
	for seat, l := range low.Members {
		h := high.Member(l.Node)
		if h == nil {
			return nil
		}
		// The earlier stay may once have had all these keys, and been interrupted on some. So the later one names the seat.
		m := Member{Node: l.Node, Since: max(l.Since, h.Since), Fence: max(l.Fence, h.Fence)}
		switch {
		case l.Since < h.Since:
			m.Earlier = &Proof{Keys: low.Keys, Since: l.Since}
		case h.Since < l.Since:
			m.Earlier = &Proof{Keys: high.Keys, Since: h.Since}
		}
		joined.Members[seat] = m
	}
	return joined
}
