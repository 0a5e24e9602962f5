package head

import "github.com/corvane-telemetry/stemma/internal/core/rows"

// EndsWithin reports whether the row of a series that came last lies from minT to maxT. It decodes nothing.
func (h *Head) EndsWithin(s rows.Name, minT, maxT int64) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	id, ok := h.columns.find(s)
	return ok && minT <= h.columns.at(id).time && h.columns.at(id).time <= maxT
}
