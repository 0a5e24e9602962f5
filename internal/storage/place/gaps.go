package place

import (
	"math"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A site that is put back forgets its later gaps, and a gap that heals leaves no trace either. So each backup hands on
// the gaps of the one before it, until it has their writes or evidence that the site's own records answer for them.

// maxEnded bounds the endings of a manifest.
const maxEnded = 4096

// Gaps returns the id of those that the backup was the first to list.
func (id ID) Gaps() string { return string(id) + "/gaps" }

// earlierGaps returns the id of those that it hands on without one. Its site never answered for them.
func (id ID) earlierGaps() string { return string(id) + "/earlier/gaps" }

// Region is the keys and times of a loss in a cluster's records.
type Region struct {
	Keys  extent.Ranges
	Times extent.Period
	// At is as in a Gap.
	At int64 `cbor:",omitempty"`
	// Backup is the name of a mark of the cluster's own rows.
	Backup ID `cbor:",omitempty"`
}

// AllGaps returns the backup's own gaps and those that it hands on, each with its id and the times at which its rows may lie.
func (m *Manifest) AllGaps() (all []Gap) {
	newest := m.NewestRow()
	add := func(id string, from extent.Day, gaps []Gap) {
		for _, g := range gaps {
			for _, p := range m.timesOf(g, newest) {
				if g.ID, g.MinTime, g.MaxTime = id, max(p.MinTime, from.Start()), p.MaxTime; g.MinTime <= g.MaxTime {
					all = append(all, g)
				}
			}
		}
	}
	add(m.ID.Gaps(), m.Horizon, m.Gaps)
	var nameless []Gap
	for _, g := range m.Forgotten {
		if g.ID == "" {
			nameless = append(nameless, g)
		} else {
			all = append(all, g)
		}
	}
	add(m.ID.earlierGaps(), extent.MinDay, withLasting(nameless, m.ID))
	return all
}

// EndedIn returns the ending of the backup's own gaps if its site is still in the same tenure, and so has not been put back since.
func (m *Manifest) EndedIn(tenure uint64) quorum.Endings {
	if tenure == 0 || tenure != m.Tenure || len(m.Gaps) == 0 {
		return nil
	}
	return quorum.Endings{{Gaps: m.ID.Gaps(), From: extent.MinDay}}
}

// Open returns what is left of a gap beside some endings, and the losses in its site's records. Those count only from a day on.
func (g Gap) Open(ended quorum.Endings, lost []Region, lostFrom extent.Day) (open []Gap) {
	if from, ok := ended.Of(g.ID); ok {
		g.MaxTime = min(g.MaxTime, from.Start()-1)
	}
	if before := g; g.MinTime < lostFrom.Start() {
		if before.MaxTime = min(g.MaxTime, lostFrom.Start()-1); before.MinTime <= before.MaxTime {
			open = append(open, before)
		}
		g.MinTime = lostFrom.Start()
	}
	keys := extent.Ranges{g.Keys}
	for _, l := range lost {
		if l.Times.MinTime <= g.MinTime && g.MaxTime <= l.Times.MaxTime && l.is(g) {
			keys = keys.Subtract(l.Keys)
		}
	}
	for _, unrecorded := range keys {
		share := g
		share.Keys, share.Writes = unrecorded, g.Writes.Clip(unrecorded)
		if g.MinTime <= g.MaxTime && share.Writes.IsEmpty() == g.Writes.IsEmpty() {
			open = append(open, share)
		}
	}
	return open
}

// is reports whether a recorded loss is the very one that a gap is about, at the times that they share.
func (l Region) is(g Gap) bool {
	switch lasting := g.MinTime >= quorum.Lasting.MinTime; {
	case lasting && string(l.Backup) == g.ID: // no expiry ends the gap, so the settling of its mark does
		return true
	case g.At == 0: // release 0.7.0 and earlier did not say, and all doubts cover the same times of rule groups and limits
		return g.IsAcceptedLoss() && g.Writes.IsEmpty() && l.Backup == "" && !lasting
	}
	return g.Accepted && l.At == g.At
}

// EndedByTenure returns what the draft's tenure shows to have ended.
func (d *Draft) EndedByTenure() quorum.Endings { return d.last.EndedIn(d.manifest.Tenure) }

// NoteEnded tells the draft of the gaps for which the site's records answered before it was surveyed.
func (d *Draft) NoteEnded(ended quorum.Endings) { d.ended = d.ended.With(ended, maxEnded) }

// NoteLosses tells the draft of those in the cluster's records, with the settled ones.
func (d *Draft) NoteLosses(lost []Region) { d.lost = lost }

// endings returns the site's, and those of the last backup if the draft has its files. They hold only on the draft's own days.
func (d *Draft) endings() quorum.Endings {
	var inherited quorum.Endings
	if d.base == d.last.ID {
		inherited = d.last.Ended
	}
	all := d.ended.With(inherited, maxEnded)
	for i := range all {
		all[i].From = max(all[i].From, d.manifest.Horizon)
	}
	return all
}

// handedOn returns the last backup's gaps, less those that have ended or been purged, and the writes that the draft has.
func (d *Draft) handedOn() (left []Gap) {
	m, last := &d.manifest, d.last
	held := Held(Checked(m.Files))
	for _, g := range last.AllGaps() {
		g.MinTime = max(g.MinTime, m.PurgeLine.Start())
		faulty := g.isStranded() && last.ID.History() == m.ID.History() // Begin has taken it up
		if g, missing := g.Without(held); missing && !faulty {
			left = append(left, g.Open(m.Ended, d.lost, m.Horizon)...)
		}
	}
	return left
}

// Without returns a gap less some writes, and reports whether any of it is left.
func (g Gap) Without(held extent.ByDay) (_ Gap, missing bool) {
	if g.Writes.IsEmpty() {
		return g, true
	}
	g.Writes = g.Writes.Subtract(held.On(extent.DayOf(g.MinTime)))
	return g, !g.Writes.IsEmpty()
}

// Lister returns the backup that gave a gap its id.
func (g Gap) Lister() ID {
	id, _, _ := strings.Cut(g.ID, "/")
	return ID(id)
}

// maxLead is how far the time of a row may be ahead of the moment at which it is saved.
const maxLead = 11 * time.Minute

// NewestRow returns the time of the backup's, apart from rule groups and limits.
func (m *Manifest) NewestRow() int64 {
	newest := int64(math.MinInt64)
	for _, f := range m.Files {
		if f.Day != extent.LastingDay {
			newest = max(newest, f.MaxTime)
		}
	}
	return newest
}

// timesOf returns the times at which the rows of one of the backup's gaps may lie, given that of its newest row.
// The releases that recorded no purge line could put writes at the wrong time of their day.
func (m *Manifest) timesOf(gap Gap, newest int64) extent.Periods {
	latest, day := max(m.Began+maxLead.Milliseconds(), newest), extent.DayOf(gap.MinTime)
	switch endless := gap.MaxTime > quorum.Lasting.MaxTime; {
	case endless && m.ID.MayHaveLasting():
		return quorum.Doubted(gap.MinTime, latest)
	case endless:
		gap.MaxTime = latest
	case m.PurgeLine == nil && day == extent.DayOf(gap.MaxTime):
		gap.MinTime, gap.MaxTime = day.Start(), max(gap.MaxTime, min(day.End(), latest))
	}
	return extent.Periods{{MinTime: gap.MinTime, MaxTime: gap.MaxTime}}
}
