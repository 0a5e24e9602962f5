package store

// Locked runs f under the lock that commits need.
func (s *Store) Locked(f func()) { s.locked(f) }
