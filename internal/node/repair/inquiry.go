package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// finding is what every holder of one shard said when asked together, at one epoch.
// Conclusions that cannot be taken back rest on findings, never on remembered answers.
type finding struct {
	record *quorum.Record
	// own is this node's state before the others were asked.
	own *holding
	// others are the holders that answered, and silent those that did not.
	others []*holding
	silent []quorum.NodeID
	// sending is the writes that this node had in flight before it asked.
	sending extent.IDs
}

// inquire asks all other holders of the records, with one call to each.
func (r *Repairer) inquire(ctx context.Context, records []*quorum.Record) []*finding {
	findings := make([]*finding, len(records))
	asked := map[quorum.NodeID][]*finding{}
	for i, rec := range records {
		f := &finding{record: rec, own: &holding{node: r.view.Self(), record: rec, proven: r.view.Proven(rec)}}
		f.own.cells, f.own.abandoned = r.cells(rec.Keys), r.store.Abandoned(rec.Keys)
		f.sending = r.sending(rec)
		for _, n := range rec.Holders() {
			if n != r.view.Self() {
				asked[n] = append(asked[n], f)
			}
		}
		findings[i] = f
	}
	nodes := slices.Sorted(maps.Keys(asked))
	answers := make([][]*holding, len(nodes))
	_ = sched.Each(r.rt, len(nodes), len(nodes), func(n int) (err error) {
		var records []*quorum.Record
		for _, f := range asked[nodes[n]] {
			records = append(records, f.record)
		}
		answers[n], err = r.ask(ctx, nodes[n], records, news{})
		return err // which leaves the node silent
	})
	for n, node := range nodes {
		for i, f := range asked[node] {
			if answers[n] == nil || answers[n][i] == nil {
				f.silent = append(f.silent, node)
			} else {
				f.others = append(f.others, answers[n][i])
			}
		}
	}
	return findings
}

// sending returns the writes that this node may yet deliver to any other holder of a shard.
func (r *Repairer) sending(rec *quorum.Record) (ids extent.IDs) {
	for _, n := range rec.Holders() {
		if n != r.view.Self() {
			ids = ids.Union(r.cfg.Writes.InFlight(n, extent.Ranges{rec.Keys}))
		}
	}
	return ids
}

// voters returns the answers of the proven members that count, this node's included.
func (f *finding) voters() []*holding {
	return slices.DeleteFunc(append([]*holding{f.own}, f.others...), func(h *holding) bool {
		return !h.proven || !f.record.Counts(h.node)
	})
}

// inFlight returns the writes that this node may yet deliver, or be delivered.
func (f *finding) inFlight() extent.IDs {
	ids := f.sending
	for _, h := range f.others {
		ids = ids.Union(h.inFlight)
	}
	return ids
}

// undecided returns the writes that are on their way to any holder, and so may yet be held or abandoned.
func (f *finding) undecided() extent.IDs {
	ids := f.inFlight()
	for _, h := range f.others {
		ids = ids.Union(h.undecided)
	}
	return ids
}

// days returns the retained days that anyone knows.
func (f *finding) days(purgeLine extent.Day) []extent.Day {
	lists := [][]store.Cell{f.own.cells}
	for _, h := range f.others {
		lists = append(lists, h.cells)
	}
	return daysOf(purgeLine, lists...)
}

// heldElsewhere counts the copies that the other holders have.
func (f *finding) heldElsewhere(day extent.Day) (copies extent.Tally) {
	for _, h := range f.others {
		copies.Add(store.CellOn(h.cells, day).Held)
	}
	return copies
}

// unsaved returns writes that were not saved when this node asked: those that
// are denied, and those that their coordinator has abandoned (rule 12).
func (f *finding) unsaved(day extent.Day) extent.Extent {
	unsaved := f.denied(day).Union(f.own.abandoned.On(day))
	for _, h := range f.others {
		unsaved = unsaved.Union(h.abandoned.On(day))
	}
	return unsaved
}

// denied returns the writes that this node knows and two other proven members do not.
func (f *finding) denied(day extent.Day) extent.Extent {
	denied, deniers := store.CellOn(f.own.cells, day).Known.Extent, 0
	for _, h := range f.voters() {
		if h != f.own {
			denied, deniers = denied.Subtract(store.CellOn(h.cells, day).Known.Extent), deniers+1
		}
	}
	if deniers < 2 {
		return extent.Extent{}
	}
	return denied
}

// unheld returns the writes that this node knows and that nobody holds. It is
// empty unless every holder answered: silence is never absence.
func (f *finding) unheld(day extent.Day) extent.Extent {
	if len(f.silent) > 0 {
		return extent.Extent{}
	}
	own := store.CellOn(f.own.cells, day)
	return own.Known.Extent.Subtract(own.Held).Subtract(f.heldElsewhere(day).Once)
}
