package store

// HeadBytes returns the memory of the rows that are not yet in parts.
func (s *Store) HeadBytes() (bytes int64) {
	s.locked(func() { bytes = s.headBytes })
	return bytes
}
