package head

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Pieces tiles keys with up to n ranges that have about equally many of the head's series.
// It looks only at a sample of those that are sorted already, so it is quick however large the head is.
func (h *Head) Pieces(keys extent.Range, n int) (pieces []extent.Range) {
	const samplesPerPiece = 16
	var sample []extent.Key
	stride := max(int(h.SeriesCount())/(n*samplesPerPiece), 1)
	for _, run := range h.order().runs {
		for i := stride / 2; i < len(run); i += stride {
			sample = append(sample, h.series(run[i].ID).Key)
		}
	}
	slices.SortFunc(sample, extent.Key.Compare)
	for i := 1; i < n && len(sample) > 0; i++ {
		if at := sample[i*len(sample)/n]; keys.First.Less(at) && keys.Contains(at) {
			pieces = append(pieces, extent.Range{First: keys.First, Last: at.Prev()})
			keys.First = at
		}
	}
	return append(pieces, keys)
}
