package control

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Control machines that were replaced can go on changing a record which they confirmed before. Its history then has two
// branches. Only one of them can finish a move (rule 16), but the other may have the higher epochs, and so hide that.

// hidesBranch reports whether a node that follows another tenure may have records which the state's higher epochs hide.
func (s *state) hidesBranch(id wire.Identity, shards []quorum.Ref) bool {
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
			return r.Era == wire.ProvisionalEra && s.Inherited < ref.Epoch && ref.Epoch < r.Epoch
		})
	})
}

// history returns every record that the state or a witness has, and the tenures that they follow.
func (ts testimonies) history(s *state) (records []*quorum.Record, tenures []wire.Tenure) {
	records, tenures = slices.Clone(s.table), []wire.Tenure{s.Tenure}
	for _, t := range ts.witnesses() {
		records = append(records, t.Records...)
		if !slices.ContainsFunc(tenures, func(o wire.Tenure) bool { return o.ID == t.Tenure.ID && o.Rank == t.Tenure.Rank }) {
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
func (s *state) prevails(r, over *quorum.Record, tenures []wire.Tenure) bool {
	switch moved, otherMoved := lastMove(r), lastMove(over); {
	case r.Era == over.Era || r.Epoch > over.Epoch || over.Epoch-r.Epoch >= quorum.RebuildGap:
		return false
	case moved != otherMoved:
		return moved > otherMoved
	case over.Era == wire.ProvisionalEra:
		// Only the tenure that made it knows which records led to it: those that it inherited, and its own.
		own := s.current(over.Ref())
		return own != nil && own.Era == wire.ProvisionalEra && r.Epoch > s.Inherited && r.Era != s.Tenure.Era
	}
	return slices.ContainsFunc(tenures, func(t wire.Tenure) bool { return t.BranchesOff(r, over) })
}

// passedOver returns, for each record of a table, those for its keys that are not known to have led to it.
func (ts testimonies) passedOver(s *state, table quorum.Table) map[*quorum.Record][]*quorum.Record {
	records, tenures := ts.history(s)
	others, holders := map[*quorum.Record][]*quorum.Record{}, ts.provisionalHolders(s)
	// A provisional record names no era, and counts as one of the era that its holder follows.
	placed := func(r *quorum.Record) *quorum.Record {
		if r.Era != wire.ProvisionalEra {
			return r
		}
		return &quorum.Record{Epoch: r.Epoch, Era: holders[r.Ref()].Era}
	}
	for _, o := range records {
		for _, r := range table.Overlapping(o.Keys) {
			if (o.Era == r.Era && (o.Epoch == r.Epoch || r.Era != wire.ProvisionalEra)) || r.Epoch >= o.Epoch+quorum.RebuildGap {
				continue
			}
			if o.Epoch >= r.Epoch || !slices.ContainsFunc(tenures, func(t wire.Tenure) bool { return t.Includes(placed(r)) && t.Includes(placed(o)) }) {
				others[r] = append(others[r], o)
			}
		}
	}
	return others
}

// provisionalHolders returns, for each provisional record, the tenure that one of its holders follows.
func (ts testimonies) provisionalHolders(s *state) map[quorum.Ref]wire.Tenure {
	holders := map[quorum.Ref]wire.Tenure{}
	for _, holder := range append(ts.witnesses(), &wire.Testimony{Identity: wire.Identity{Tenure: s.Tenure}, Records: s.table}) {
		for _, r := range holder.Records {
			if r.Era == wire.ProvisionalEra {
				holders[r.Ref()] = holder.Tenure
			}
		}
	}
	return holders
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

// lastMove returns the epoch of the last move that a record shows to have finished.
func lastMove(r *quorum.Record) (epoch quorum.Epoch) {
	for _, m := range r.Members {
		epoch = max(epoch, m.Since)
	}
	return epoch
}
