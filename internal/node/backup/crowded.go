package backup

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// maxGapMarks is the most that a shard is given for the gaps with one id. Its record takes 4,096 marks in all.
const maxGapMarks = 2048

// fewer returns marks of at least the same rows, of which no shard has more than some number. They must differ only in what they cover.
func fewer(marks []quorum.Loss, shards []extent.Range, most int) []quorum.Loss {
	if len(marks) <= most {
		return marks
	}
	var joined []quorum.Loss
	roomy := extent.Ranges{extent.All}
	for _, keys := range shards {
		if own := clipped(marks, extent.Ranges{keys}); len(own) > most {
			joined, roomy = append(joined, joinNearest(own, most)...), roomy.Subtract(extent.Ranges{keys})
		}
	}
	return append(clipped(marks, roomy), joined...)
}

func clipped(marks []quorum.Loss, keys extent.Ranges) (within []quorum.Loss) {
	for _, mark := range marks {
		if u := *mark.Unrestored; len(u.Keys.Intersect(keys)) > 0 {
			u.Keys, u.Writes = u.Keys.Intersect(keys), u.Writes.ClipTo(keys)
			mark.Unrestored = &u
			within = append(within, mark)
		}
	}
	return within
}

// joinNearest joins the marks that are nearest in time, until so many are left.
func joinNearest(marks []quorum.Loss, left int) (joined []quorum.Loss) {
	slices.SortStableFunc(marks, func(a, b quorum.Loss) int { return cmp.Compare(a.MinTime, b.MinTime) })
	starts, distances := make([]int, len(marks)-1), make([]int64, len(marks))
	for i, reach := 1, marks[0].MaxTime; i < len(marks); i++ {
		starts[i-1], distances[i], reach = i, marks[i].MinTime-reach, max(reach, marks[i].MaxTime)
	}
	slices.SortStableFunc(starts, func(a, b int) int { return cmp.Compare(distances[b], distances[a]) })
	first := 0
	for _, end := range append(slices.Sorted(slices.Values(starts[:left-1])), len(marks)) {
		joined, first = append(joined, quorum.JoinMarks(marks[first:end])), end
	}
	return joined
}
