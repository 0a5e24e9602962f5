package store

// MissingParts counts the intact parts of the index that Open did not find in the bucket.
// It is zero if the bucket was away. It may only be called before Begin.
func (s *Store) MissingParts() (missing int) {
	if s.found.unlisted != nil {
		return 0
	}
	present := make(map[string]bool, len(s.found.objects))
	for _, o := range s.found.objects {
		present[o.Name] = true
	}
	for _, p := range s.Parts() {
		if !p.Quarantined && !present[p.File] {
			missing++
		}
	}
	return missing
}
