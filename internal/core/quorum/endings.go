package quorum

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Ending says that the gaps with some id hide nothing more on the days from From on. In control's state, that is because the
// cluster's own records answer for those rows. In a backup's manifest, it is because the backup's files and gaps do.
type Ending struct {
	Gaps string     `json:"gaps" cbor:"1,keyasint"`
	From extent.Day `json:"from" cbor:"2,keyasint"`
}

// Endings are sorted by id, and have each once. To forget one is safe: its gaps are then marked.
type Endings []Ending

// With returns the endings of both lists, each from its earliest day. It forgets those of the oldest backups to keep within some number.
func (es Endings) With(more Endings, most int) Endings {
	all := slices.Concat(es, more)
	slices.SortFunc(all, func(a, b Ending) int { return cmp.Or(cmp.Compare(a.Gaps, b.Gaps), cmp.Compare(a.From, b.From)) })
	all = slices.CompactFunc(all, func(a, b Ending) bool { return a.Gaps == b.Gaps })
	return all[max(0, len(all)-most):]
}

// Of returns the first day on which some gaps have ended, if they have.
func (es Endings) Of(gaps string) (from extent.Day, ended bool) {
	i, ended := slices.BinarySearchFunc(es, gaps, func(e Ending, gaps string) int { return cmp.Compare(e.Gaps, gaps) })
	if !ended {
		return 0, false
	}
	return es[i].From, true
}
