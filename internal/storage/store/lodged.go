package store

import "github.com/corvane-telemetry/stemma/internal/storage/store/index"

// SetLodged stores the counts of commits that other nodes have lodged with this one. It adds
// nothing to Commits, or nodes would lodge counts with each other for ever.
func (s *Store) SetLodged(counts []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	return s.edit(&pendingEdit{Edit: &index.Edit{Lodged: counts}, uncounted: true})
}

// Lodged returns what SetLodged last stored.
func (s *Store) Lodged() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lodged
}
