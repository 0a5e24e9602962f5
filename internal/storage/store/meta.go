package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// SetShelves is SetMeta for a second value, so that a change of either does not write both.
func (s *Store) SetShelves(_ context.Context, shelves []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	return s.edit(&pendingEdit{Edit: &index.Edit{Shelves: &shelves, Bulk: true}}) // a rebuild begins with these
}

// SetMeta durably stores bytes for the next Boot.
func (s *Store) SetMeta(_ context.Context, meta []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	meta = append([]byte{}, meta...)
	return s.edit(&pendingEdit{Edit: &index.Edit{Meta: &meta}})
}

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
