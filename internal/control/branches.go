package control

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Control machines that were replaced can go on changing a record which they confirmed before. Its history then has two
// branches. Only one of them can finish a move (rule 16), but the other may have the higher epochs, and so hide that.

// hidesBranch reports whether a node that follows another tenure may have records which the state's higher epochs hide.
func (s *state) hidesBranch(id Identity, shards []quorum.Ref) bool {
	if id.Tenure.ID == 0 || id.Tenure.ID == s.Tenure.ID {
		return false
	}
	// In one history, an era's epochs are above all of those before it.
	ranOn := func(r *quorum.Record) bool { return r.Epoch >= id.EraFrom && slices.Contains(id.Tenure.Ended, r.Era) }
	if id.EraFrom > 0 && slices.ContainsFunc(s.table, ranOn) {
		return true
	}
	return slices.ContainsFunc(shards, func(ref quorum.Ref) bool {
		return slices.ContainsFunc(s.table.Overlapping(ref.Keys), func(r *quorum.Record) bool {
			return r.Era == provisional && s.Inherited < ref.Epoch && ref.Epoch < r.Epoch
		})
	})
}

// EraFrom returns the lowest epoch of those records that a tenure gave out, or 0 if it gave out none.
func EraFrom(t Tenure, records []*quorum.Record) (from quorum.Epoch) {
	if t.ID == 0 || t.Era != t.ID {
		return 0 // an earlier release's era spans several tenures
	}
	for _, r := range records {
		if r.Era == t.Era && (from == 0 || r.Epoch < from) {
			from = r.Epoch
		}
	}
	return from
}

// history returns every record that the state or a witness has, and the tenures that they follow.
func (ts testimonies) history(s *state) (records []*quorum.Record, tenures []Tenure) {
	records, tenures = slices.Clone(s.table), []Tenure{s.Tenure}
	for _, t := range ts.witnesses() {
		records = append(records, t.Records...)
		if !slices.ContainsFunc(tenures, func(o Tenure) bool { return o.ID == t.Tenure.ID && o.Rank == t.Tenure.Rank }) {
			tenures = append(tenures, t.Tenure)
		}
	}
	// Oldest first, so that a parent is in place before the children that retire it.
	slices.SortStableFunc(records, func(a, b *quorum.Record) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return records, tenures
}

// latestRecords returns the newest record for each key that the state or a witness has, but for those of a dead branch.
func (ts testimonies) latestRecords(s *state) quorum.Table {
	records, tenures := ts.history(s)
	for {
		table, dead := quorum.Table{}.Adopt(records...), map[*quorum.Record]bool{}
		for _, r := range records {
			for _, newest := range table.Overlapping(r.Keys) {
				if !newest.IsHint() && s.prevails(r, newest, tenures) {
					dead[newest] = true
				}
			}
		}
		before := len(records)
		if records = slices.DeleteFunc(records, func(r *quorum.Record) bool { return dead[r] }); len(records) == before {
			return table
		}
	}
}

// prevails reports whether r cannot have led to a record for the same keys whose epoch is no lower, and takes its place.
func (s *state) prevails(r, over *quorum.Record, tenures []Tenure) bool {
	switch moved, otherMoved := lastMove(r), lastMove(over); {
	case r.Era == over.Era || r.Epoch > over.Epoch || over.Epoch-r.Epoch >= quorum.RebuildGap:
		return false
	case moved != otherMoved:
		return moved > otherMoved
	case over.Era == provisional:
		// Only the tenure that made it knows which records led to it: those that it inherited, and its own.
		own := s.current(over.Ref())
		return own != nil && own.Era == provisional && r.Epoch > s.Inherited && r.Era != s.Tenure.Era
	}
	return slices.ContainsFunc(tenures, func(t Tenure) bool { return t.branchesOff(r, over) })
}

// branchesOff reports whether r is in the tenure's history, and o was given out by an earlier era after that had left it.
func (t Tenure) branchesOff(r, o *quorum.Record) bool {
	left := slices.IndexFunc(t.Past, func(p PastEra) bool { return p.Era == o.Era && o.Epoch > p.Until })
	return left >= 0 && (r.Era == t.Era || Tenure{Past: t.Past[:left]}.Inherits(r))
}

// passedOver returns, for each record of a table, those for its keys that are known not to have led to it.
func (ts testimonies) passedOver(s *state, table quorum.Table) map[*quorum.Record][]*quorum.Record {
	records, tenures := ts.history(s)
	others := map[*quorum.Record][]*quorum.Record{}
	for _, o := range records {
		for _, r := range table.Overlapping(o.Keys) {
			if o.Era == r.Era || r.Epoch >= o.Epoch+quorum.RebuildGap {
				continue
			}
			if o.Epoch >= r.Epoch || slices.ContainsFunc(tenures, func(t Tenure) bool { return t.includes(r) && t.excludes(o) }) {
				others[r] = append(others[r], o)
			}
		}
	}
	return others
}

// includes reports whether r is known to be part of the tenure's history.
func (t Tenure) includes(r *quorum.Record) bool {
	return r.Era != provisional && (r.Era == t.Era || t.Inherits(r))
}

// excludes reports whether r is known not to be: the tenure's past reaches back to before it, and lacks it.
func (t Tenure) excludes(r *quorum.Record) bool {
	return len(t.Past) > 0 && r.Epoch > t.Past[len(t.Past)-1].Until && r.Era != provisional && !t.includes(r)
}

// keepLosses gives r the doubts and losses of a record that it was chosen over. Disks are lost on every branch, whichever recorded it.
func (d *draft) keepLosses(r, other *quorum.Record) {
	for _, doubt := range other.Doubts {
		if slices.ContainsFunc(r.Doubts, func(own quorum.Doubt) bool { return own.ID == doubt.ID && own.Incident == doubt.Incident }) {
			continue
		}
		if r.Doubts = append(r.Doubts, doubt); len(r.Doubts) > 1 {
			d.doubt(r, doubt.Cause)
		}
	}
	for _, loss := range other.Losses {
		same := func(own quorum.Loss) bool {
			return own.At == loss.At && own.Day == loss.Day && own.MinTime == loss.MinTime && own.MaxTime == loss.MaxTime &&
				!own.IsMark() && own.Extent.Contains(loss.Extent.Clip(r.Keys))
		}
		if loss.IsMark() {
			r.Mark(loss)
		} else if !slices.ContainsFunc(r.Losses, same) {
			addLoss(r, loss)
		}
	}
}

// Postdates reports whether r seems to be of a later era than o. The order of Ended may be wrong, so that is only a reason to ask control.
func (t Tenure) Postdates(r, o *quorum.Record) bool {
	earlier := slices.Index(t.Ended, o.Era)
	return earlier >= 0 && (r.Era == t.ID || slices.Contains(t.Ended[:earlier], r.Era))
}

// lastMove returns the epoch of the last move that a record shows to have finished.
func lastMove(r *quorum.Record) (epoch quorum.Epoch) {
	for _, m := range r.Members {
		epoch = max(epoch, m.Since)
	}
	return epoch
}
