package place

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A site that is put back forgets its later gaps, while its backups keep the rows around them. So each backup hands gaps on.
// An accepted loss stays in a cluster's records, so one that has gone is forgotten. Other gaps pass without a trace, when they are
// healed or lifted. Those count as forgotten while the site is behind: it does not know of writes that its backups have.

// Region is the keys and times of a loss in a cluster's records.
type Region struct {
	Keys  extent.Ranges
	Times extent.Period
	// At is as in a Gap.
	At int64 `cbor:",omitempty"`
	// Backup, for a mark, is the cluster's own backup whose restore made it.
	Backup ID `cbor:",omitempty"`
}

// Unrecorded returns those of some keys on which no loss stands for a gap, at all of some times.
// On the lasting day an earlier loss does not, since it may have been settled before.
func (g Gap) Unrecorded(keys extent.Ranges, times extent.Period, lost []Region) extent.Ranges {
	for _, l := range lost {
		earlier := times.MinTime >= quorum.Lasting.MinTime && l.At != 0 && l.At < g.At
		if l.Times.MinTime <= times.MinTime && times.MaxTime <= l.Times.MaxTime && !earlier {
			keys = keys.Subtract(l.Keys)
		}
	}
	return keys
}

// AllGaps returns the backup's gaps, and those that its cluster had forgotten.
func (m *Manifest) AllGaps() []Gap {
	return slices.Concat(m.Gaps, withLasting(slices.Clone(m.Forgotten), m.ID))
}

// handedOn returns the losses that the next backup must list or carry. Release 0.5.0 and earlier gave them other times.
func (m *Manifest) handedOn() []Gap {
	return slices.DeleteFunc(slices.Concat(m.Gaps, m.Forgotten), func(g Gap) bool { return !g.IsAcceptedLoss() || m.PurgeLine == nil })
}

// precedes reports whether control may have begun a tenure since the backup, as it does when a site is put back.
func (m *Manifest) precedes(tenure uint64) bool { return tenure == 0 || tenure != m.Tenure }

// MayBeAhead reports whether the backup's site, in its present tenure, may be behind it.
func (m *Manifest) MayBeAhead(tenure uint64) bool { return m.Ahead || m.precedes(tenure) }

// passing returns the other gaps that a site may have forgotten, given its present tenure.
func (m *Manifest) passing(tenure uint64) (gaps []Gap) {
	all := m.Forgotten
	if m.PurgeLine != nil && m.precedes(tenure) {
		all = slices.Concat(m.Gaps, all)
	}
	newest := m.NewestRow()
	for _, g := range all {
		if g.IsMark() || !g.Accepted && !g.isStranded() {
			for _, p := range m.TimesOf(g, newest) {
				g.MinTime, g.MaxTime = p.MinTime, p.MaxTime
				gaps = append(gaps, g)
			}
		}
	}
	return gaps
}

// FindIfAhead notes whether the site lacks some of the place's writes. The draft then carries the last backup's passing gaps.
func (d *Draft) FindIfAhead(ctx context.Context, lacksAny func([]File) (bool, error)) error {
	if d.last.ID == "" || !d.last.MayBeAhead(d.manifest.Tenure) {
		return nil
	}
	others, _, err := d.place.Beyond(ctx, d.last.WithHiddenDays())
	if err != nil {
		return err
	}
	files := slices.Clone(d.last.Files)
	for _, m := range others {
		files = append(files, m.Files...)
	}
	if d.manifest.Ahead, err = lacksAny(files); d.manifest.Ahead {
		d.passing = d.last.passing(d.manifest.Tenure)
	}
	return err
}

// NoteLosses tells the draft of those in the cluster's records, with the settled ones.
func (d *Draft) NoteLosses(lost []Region) { d.lost = lost }

// forgotten returns what m does not list of some gaps, less those that have been purged or settled, or whose writes it has.
func (m *Manifest) forgotten(gaps []Gap, lost []Region) (left []Gap) {
	held, listed := Held(Checked(m.Files)), withLasting(slices.Clone(m.Gaps), m.ID)
	for _, g := range gaps {
		if g.MaxTime < m.PurgeLine.Start() || !g.Writes.IsEmpty() && held.On(extent.DayOf(g.MinTime)).Contains(g.Writes) {
			continue
		}
		unlisted, unmarked := extent.Ranges{g.Keys}, extent.Ranges{g.Keys}
		if !g.Writes.IsEmpty() {
			unlisted = g.Writes.Keys()
		}
		if g.MinTime >= quorum.Lasting.MinTime && g.Accepted {
			unlisted = g.Unrecorded(unlisted, extent.Period{MinTime: g.MinTime, MaxTime: g.MaxTime}, lost)
		}
		for _, o := range listed {
			switch {
			case !o.Keys.Overlaps(g.Keys) || o.MinTime > max(g.MinTime, m.Horizon.Start()) || o.MaxTime < g.MaxTime:
			case o.IsAcceptedLoss(), o.IsMark() && !g.IsAcceptedLoss():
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
