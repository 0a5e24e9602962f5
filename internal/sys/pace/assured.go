package pace

import "time"

// loanFactor is how many times its own places a heavy tenant may hold with those that it is lent.
const loanFactor = 4

// NewAssured is NewPlaces, but each tenant may hold some while the others have all of them.
// That may double their number, and the last quarter is only for tenants that hold none.
//
// A heavy tenant is lent more while none of its tasks waits for a processor, since they then wait for peers or storage.
// It gets no more than a light one, and none while the node is overloaded.
func (s *Shares) NewAssured(all, assured int, each Most) *Places {
	p := s.newPlaces(func(standing Standing, own, counted int) verdict {
		hasRoom := counted < all || own < assured && counted < all+all/2 || own == 0 && counted < 2*all
		if hasRoom && own < each[standing] {
			return granted
		}
		return refused
	})
	p.forQueries = true
	p.lends = func(l *line, now time.Duration) bool {
		turns := s.turns.lines[l.account]
		return p.counted < all && l.held < min(loanFactor*each[Heavy], each[Light]) &&
			(turns == nil || turns.waiters.Len() == 0) && !s.overloaded(now)
	}
	return p
}
