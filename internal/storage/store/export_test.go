package store

// Locked runs f under the lock that commits need.
func (s *Store) Locked(f func()) { s.locked(f) }

// PinParts pins the listed parts for which keep is true.
func (s *Store) PinParts(keep func(*Part) bool) []*Part { return s.pinParts(keep) }
