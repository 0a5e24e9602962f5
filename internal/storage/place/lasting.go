package place

import (
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// MayHaveLasting reports whether the backup is of a release that has rule groups and limits.
func (id ID) MayHaveLasting() bool { return id.History() >= firstHistory }

// withLasting adds to a backup's gaps what its doubts cover of rule groups and limits, which release 0.7.0 did not list.
func withLasting(gaps []Gap, of ID) []Gap {
	if !of.MayHaveLasting() {
		return gaps
	}
	for _, g := range gaps {
		if !g.isDoubt() || g.Settled {
			continue
		}
		for _, p := range quorum.Doubted(g.MinTime, g.MaxTime) {
			g.MinTime, g.MaxTime = p.MinTime, p.MaxTime
			if !slices.ContainsFunc(gaps, func(o Gap) bool { return o.Keys == g.Keys && o.Cause == g.Cause && o.MaxTime == g.MaxTime }) {
				gaps = append(gaps, g)
			}
		}
	}
	return gaps
}

// isDoubt reports whether the gap is of a doubt, open or accepted. Only the words that release 0.7.0 stored tell.
func (g Gap) isDoubt() bool {
	return g.Writes.IsEmpty() && (strings.HasPrefix(g.Cause, "the last writes on ") || g.IsAcceptedLoss())
}

// IsAcceptedLoss reports whether the gap is of a hole or a doubt that an operator has accepted.
func (g Gap) IsAcceptedLoss() bool {
	return strings.HasPrefix(g.Cause, "an operator accepted their loss")
}

// IsMark reports whether the gap is of rows that a restore has marked, and is not going to give.
func (g Gap) IsMark() bool {
	return strings.HasPrefix(g.Cause, "the backup that was restored lacks them")
}

// IsPending reports whether a restore had yet to give the rows.
func (g Gap) IsPending() bool {
	return strings.HasPrefix(g.Cause, "they are being restored")
}
