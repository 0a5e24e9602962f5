package pace

// NewAssured is NewPlaces, but each tenant may hold some while the others have all of them.
// That may double their number, and the last quarter is only for tenants that hold none.
func (s *Shares) NewAssured(all, assured int, each Most) *Places {
	return s.newPlaces(func(standing Standing, own, counted int) verdict {
		hasRoom := counted < all || own < assured && counted < all+all/2 || own == 0 && counted < 2*all
		if hasRoom && own < each[standing] {
			return granted
		}
		return refused
	})
}
