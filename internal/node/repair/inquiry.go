package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// finding is what every holder of one shard said when asked together, at one epoch.
// Conclusions that cannot be taken back rest on findings, never on remembered answers.
type finding struct {
	record   *quorum.Record
	pastDays quorum.PastDays
	// own is this node's state before the others were asked.
	own *holding
	// others are the holders that answered, and silent those that did not.
	others []*holding
	silent []quorum.NodeID
	// sending is the writes that this node had in flight before it asked.
	sending extent.IDs
	// inFlight is the writes that this node may yet deliver, or be delivered. undecided is
	// those that are on their way to any holder, and so may yet be held or abandoned.
	inFlight, undecided idSets
	// closed is what every holder has of the closed days, this node included. Only takeCensus fills it in.
	closed map[quorum.NodeID]extent.ByDay
}

// inquire asks all other holders of the records, with one call to each.
func (r *Repairer) inquire(ctx context.Context, records []*quorum.Record) []*finding {
	return r.inquireOf(ctx, records, nobody, func(*quorum.Record) purpose { return inquiry })
}

// inquireOf is inquire, but takes the nodes that are absent to be silent without waiting for them.
func (r *Repairer) inquireOf(ctx context.Context, records []*quorum.Record, absent func(quorum.NodeID) bool, why func(*quorum.Record) purpose) []*finding {
	findings := make([]*finding, len(records))
	pastDays := r.view.PastDays()
	asked := map[quorum.NodeID][]*finding{}
	purgeLine := r.view.PurgeLine()
	for i, rec := range records {
		sched.Yield(r.rt)
		f := &finding{record: rec, pastDays: pastDays, own: &holding{node: r.view.Self(), record: rec, proven: r.view.Proven(rec)}}
		closed := r.summarizeClosed(r.closedDays(purgeLine, pastDays.Open), rec.Keys)
		f.own.cells = slices.Concat(closed.cells, r.summarizeOpen(rec.Keys, purgeLine, pastDays.Open).cells)
		f.own.abandoned = r.store.Abandoned(rec.Keys)
		f.sending = r.sending(rec)
		f.inFlight, f.undecided = idSets{f.sending}, idSets{f.sending}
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
		if absent(nodes[n]) {
			return nil
		}
		var records []*quorum.Record
		for _, f := range asked[nodes[n]] {
			records = append(records, f.record)
		}
		answers[n], err = r.ask(ctx, nodes[n], records, why, news{})
		return err // which leaves the node silent
	})
	for n, node := range nodes {
		for i, f := range asked[node] {
			if answers[n] == nil || answers[n][i] == nil || answers[n][i].open != pastDays.Open {
				f.silent = append(f.silent, node)
			} else {
				f.hear(answers[n][i])
			}
		}
	}
	return findings
}

func (f *finding) hear(h *holding) {
	f.others, f.inFlight, f.undecided = append(f.others, h), append(f.inFlight, h.inFlight), append(f.undecided, h.inFlight, h.undecided)
}

// takeCensus adds to findings what is held of the closed days.
func (r *Repairer) takeCensus(ctx context.Context, findings []*finding) {
	var pieces []keep.Piece
	var owners []*finding
	for _, f := range findings {
		f.closed = map[quorum.NodeID]extent.ByDay{}
		for _, p := range keep.Pieces(f.pastDays, f.record, r.view.PurgeLine()) {
			p.Expected = r.store.Known(p.Keys, p.From, f.pastDays.Open-1)
			pieces, owners = append(pieces, p), append(owners, f)
		}
	}
	if len(pieces) == 0 {
		return
	}
	for i, copies := range r.cfg.Keeper.Census(ctx, findings[0].pastDays.Open, pieces, nobody) {
		for _, c := range copies {
			owners[i].closed[c.Node] = extent.UnionByDay(owners[i].closed[c.Node], c.Held)
		}
	}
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

// idSets stands for the union of some sets. After a backfill each has thousands of streams, so it is never formed.
type idSets []extent.IDs

// outside returns e without these writes.
func (sets idSets) outside(e extent.Extent) extent.Extent {
	for _, ids := range sets {
		e = e.WithoutIDs(ids)
	}
	return e
}

// inside returns the rest of e.
func (sets idSets) inside(e extent.Extent) extent.Extent { return e.Subtract(sets.outside(e)) }

// days returns the retained days that anyone knows.
func (f *finding) days(purgeLine extent.Day) []extent.Day {
	lists := [][]store.Cell{f.own.cells}
	for _, h := range f.others {
		lists = append(lists, h.cells)
	}
	days := daysOf(purgeLine, lists...)
	for _, held := range f.closed {
		for _, d := range held.Since(purgeLine) {
			days = append(days, d.Day)
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// copies counts the copies that all holders have of some writes of a day.
func (f *finding) copies(day extent.Day, writes extent.Extent) (copies extent.Tally) {
	if f.pastDays.Closed(day) {
		for _, held := range f.closed { // the order makes no difference
			copies.Add(held.On(day).Intersect(writes))
		}
		return copies
	}
	for _, h := range append([]*holding{f.own}, f.others...) {
		copies.Add(store.CellOn(h.cells, day).Held.Intersect(writes))
	}
	return copies
}

// heldElsewhere counts the copies that the other holders have of an open day.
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

// unheld returns the writes that this node knows, and that no holder that answered has.
func (f *finding) unheld(purgeLine extent.Day) (unheld extent.ByDay) {
	for _, own := range since(f.own.cells, purgeLine) {
		known := own.Known.Extent
		unheld = unheld.With(own.Day, known.Subtract(f.copies(own.Day, known).Once))
	}
	return unheld
}

// absent returns those of some writes, which this node knows, that no holder has at all. The search that shows it
// comes with them. There are none unless every holder answers.
func (r *Repairer) absent(ctx context.Context, f *finding, writes extent.ByDay) (extent.ByDay, *keep.Search) {
	if len(writes) == 0 {
		return nil, nil
	}
	var known extent.ByDay
	for _, c := range f.own.cells {
		known = known.With(c.Day, c.Known.Extent)
	}
	search, err := r.cfg.Keeper.Search(ctx, f.pastDays, f.record, writes.Before(f.pastDays.Open).Keys(), known.Subtract(writes))
	if err != nil {
		return nil, nil
	}
	return writes.Subtract(search.Found), search
}
