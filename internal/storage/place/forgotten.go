package place

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A site that is put back forgets the losses that it has accepted since, while its backups keep the rows around them.
// So each backup hands those on. Gaps on the lasting day are left out, since settling ends them too. A doubt stands for its own.

// AllGaps returns the backup's gaps, and the losses that its cluster had forgotten.
func (m *Manifest) AllGaps() []Gap {
	return slices.Concat(m.Gaps, withLasting(slices.Clone(m.Forgotten), m.ID))
}

// handedOn returns the losses that the next backup must list or carry. Release 0.5.0 and earlier gave them other times.
func (m *Manifest) handedOn() []Gap {
	return slices.DeleteFunc(slices.Concat(m.Gaps, m.Forgotten), func(g Gap) bool {
		return !g.IsAcceptedLoss() || g.MinTime >= extent.LastingDay.Start() || m.PurgeLine == nil
	})
}

// forgotten returns what m does not list of some losses, less those that have been purged or whose writes it has.
func (m *Manifest) forgotten(losses []Gap) (left []Gap) {
	held := Held(Checked(m.Files))
	for _, g := range losses {
		if g.MaxTime < m.PurgeLine.Start() || !g.Writes.IsEmpty() && held.On(extent.DayOf(g.MinTime)).Contains(g.Writes) {
			continue
		}
		unlisted, unmarked := extent.Ranges{g.Keys}, extent.Ranges{g.Keys}
		if !g.Writes.IsEmpty() {
			unlisted = g.Writes.Keys()
		}
		for _, o := range m.Gaps {
			switch {
			case !o.Keys.Overlaps(g.Keys) || o.MinTime > max(g.MinTime, m.Horizon.Start()) || o.MaxTime < g.MaxTime:
			case o.IsAcceptedLoss():
				unlisted = unlisted.Subtract(extent.Ranges{o.Keys})
			case o.IsMark():
				unmarked = unmarked.Subtract(extent.Ranges{o.Keys})
			}
		}
		g.Settled = g.Settled || len(unmarked) == 0 // the cluster has a mark of its own on groups and limits, until that is settled
		for _, keys := range unlisted {
			share := g
			share.Keys, share.Writes = keys, g.Writes.Clip(keys)
			left = append(left, share)
		}
	}
	return left
}
