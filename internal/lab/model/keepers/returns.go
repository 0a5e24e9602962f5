package keepers

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// returnSteps has control decide on a keeper that it replaced, and answer the heartbeats of former keepers.
// It goes by reports that may be stale, so it may decide either way, whatever the disks hold.
func (m model) returnSteps(s state, to visit) {
	for n := range s.givenUp.All {
		t := s
		if t.givenUp &^= search.Of(n); m.keeps(alwaysDecides) {
			to(step{Format: "control leaves the shelf with the successor of %d", A: n}, t)
		}
		if successor := s.keepers[s.latest] &^ s.keepers[0]; m.keeps(alwaysDecides) || s.held[oldRow]&successor == 0 {
			t.publish(s.keepers[0])
			to(step{Format: "control gives %d its place back at version %d", A: n, B: t.latest}, t)
		}
	}
	for n := range (s.formers[s.latest] &^ s.givenUp).All {
		if s.letGo[n] < s.latest && s.version[n] == s.latest {
			t := s
			t.letGo[n] = s.latest
			to(step{Format: "control tells %d, at version %d, that it may delete", A: n, B: s.latest}, t)
		}
	}
}

// isLetGo reports whether a node has the word of control that it needs before it deletes.
func (m model) isLetGo(s state, n int8) bool {
	v := s.version[n]
	if !m.givingUp || !s.formers[v].Has(n) || !m.keeps(awaitsWord) {
		return true
	}
	return s.letGo[n] >= v || s.letGo[n] > 0 && !m.keeps(wordAtVersion)
}
