package quorum

import "slices"

// MarksAnswers reports whether the record has a doubt, or any loss but a settled one of rule groups and limits, which stays for good.
func (r *Record) MarksAnswers() bool {
	return len(r.Doubts) > 0 || slices.ContainsFunc(r.Losses, func(l Loss) bool { return len(l.Warns()) > 0 })
}

// Joinable reports whether a record has three ordinary members, no other holder and no mark on answers, as a join requires.
func (r *Record) Joinable() bool {
	unusual := func(m Member) bool {
		return m != Member{Node: m.Node, Since: m.Since, Fence: m.Fence, Earlier: m.Earlier}
	}
	return r.Move == nil && len(r.Former) == 0 && !r.MarksAnswers() && !slices.ContainsFunc(r.Members[:], unusual)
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
	for _, l := range slices.Concat(low.Losses, high.Losses) {
		switch {
		case l.isDoubt():
			joined.Outlast([]Loss{l})
		case l.IsMark():
			joined.Mark(l)
		default:
			joined.Losses = append(joined.Losses, l)
		}
	}
	return joined
}
