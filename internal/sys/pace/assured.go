package pace

// NewAssured is NewPlaces, but each tenant may hold some however many the others do.
func (s *Shares) NewAssured(all, assured int, each Most) *Places {
	return s.newPlaces(func(standing Standing, own, counted int) verdict {
		if (counted < all || own < assured) && own < each[standing] {
			return granted
		}
		return refused
	})
}
