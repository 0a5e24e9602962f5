package rows

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// WithKey returns one of the table's series that have a key, or nil. That does not count as a use of it.
func (t *SeriesTable) WithKey(key extent.Key) *Handle {
	hash := uint32(key.Lo ^ key.Hi>>32) // as in search.probe
	slots := t.shards[hash%tableShards].slots()
	for at, position := slots.candidate(hash, slots.home(hash)); at != 0; at, position = slots.candidate(hash, position) {
		if h := t.at(at); h != nil && h.Key == key {
			return h
		}
	}
	return nil
}
