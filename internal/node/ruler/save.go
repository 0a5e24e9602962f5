package ruler

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// makePledges makes those of the waiting rules. One whose answer may not be saved waits no more.
func (p *pass) makePledges() {
	var made []lease.Pledge
	for _, i := range p.waiting {
		if result := &p.results[i]; result.pledge != nil {
			made = append(made, *result.pledge)
		}
	}
	if made == nil {
		return
	}
	contrary, err := p.pledge(made)
	p.waiting = slices.DeleteFunc(p.waiting, func(i int) bool {
		result := &p.results[i]
		if result.pledge == nil {
			return false
		}
		if result.err = err; slices.ContainsFunc(contrary, func(other lease.Pledge) bool { return other.Rule == result.pledge.Rule }) {
			result.err = errPledged
		}
		return result.err != nil
	})
}

// save saves the rows of the waiting rules, and sends their alerts.
func (p *pass) save() {
	p.leaveNotes()
	p.makePledges()
	// A rule whose rows were rejected has a write of its own, so that the others do not share its error.
	writes := make([][]int, 2)
	for _, i := range p.waiting {
		switch r := p.rules[i]; {
		case len(p.results[i].rows) == 0:
			p.results[i].saved = true
		case p.rowTime(p.slot) <= min(r.written, p.written):
			p.results[i].saved, p.results[i].series = true, r.series
		case r.err != nil && !isRefusal(r.err):
			writes = append(writes, []int{i})
		case r.recording != nil:
			writes[0] = append(writes[0], i)
		default:
			writes[1] = append(writes[1], i)
		}
	}
	if writes = slices.DeleteFunc(writes, func(of []int) bool { return of == nil }); len(writes) > 0 {
		_ = sched.Each(sched.Catching(p.r.rt), len(writes), 2, func(k int) error { p.write(writes[k]); return nil })
		p.reading = nil
	}
	for _, i := range p.waiting {
		if p.lease.IsHeld() {
			p.notify(p.rules[i], p.results[i].saved)
		}
	}
	p.waiting = nil
}

// write saves the rows of some rules of one kind. It is never cut short, which would leave it unknown whether they are stored.
func (p *pass) write(of []int) {
	var rows promql.Vector
	for _, i := range of {
		rows = append(rows, p.results[i].rows...)
	}
	record, recordings := p.r.RecordState, p.rules[of[0]].recording != nil
	if recordings {
		record = p.r.Record
	}
	err := p.writeWith(record, rows)
	refusal := refusalOf(err)
	for _, i := range of {
		if result := &p.results[i]; err != nil && refusal == nil && len(of) > 1 {
			p.write([]int{i})
		} else if result.err, result.saved = err, refusal == nil; recordings && refusal != nil && !refusal.Limit && !refusal.waits {
			result.unconfirmed = true
		}
	}
}

func (p *pass) writeWith(record func(context.Context, string, promql.Vector) error, rows promql.Vector) error {
	if p.deleted.Load() || !p.lease.IsHeld() {
		return errInterrupted
	}
	return p.whileVisible(func() error { return record(p.outer, p.Tenant, rows) })
}

// markRemoved marks the series of the rules that the group has lost, unless its present rules go on with them.
func (p *pass) markRemoved() {
	if len(p.ended) == 0 || p.slot == p.inherited || p.rowTime(p.slot) <= p.written { // they may have values then
		return
	}
	current := make([]seriesSet, len(p.results))
	for i, result := range p.results {
		current[i] = result.series
	}
	var markers promql.Vector
	for _, set := range p.ended {
		markers = set.without(current...).mark(markers, p.rowTime(p.slot))
	}
	if len(markers) == 0 || !isRefusal(p.writeWith(p.r.RecordState, markers)) {
		p.ended = nil
	}
}
