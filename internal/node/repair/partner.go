package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Failed work is tried again at pauses that double from firstRetry. Work that
	// proof or a want waits for stops doubling at urgentRetry.
	firstRetry  = 10 * time.Millisecond
	urgentRetry = time.Second
	// surveyGap is the least time between two surveys of one partner.
	surveyGap = 5 * time.Millisecond
)

// partner is another holder of this node's shards. Repairer.mu guards the fields that change.
type partner struct {
	id   quorum.NodeID
	life context.Context //nolint:containedctx // ends when the two share no shard
	part context.CancelFunc
	// wake asks for a survey now, and silence for a cut.
	wake, silence sched.Signal

	shared []*quorum.Record
	// holdings is its last answer for each shard. It outlasts the partner's absence.
	holdings map[extent.Range]*holding
	// answered is the uptime of its last answer, and failing says that a survey has failed since.
	answered time.Duration
	failing  bool
	// missed says that a write from it has not been committed here since the last survey began.
	missed bool
	// poke and silent are news to tell it.
	poke   bool
	silent []quorum.NodeID
	// cut is what this node held when the partner last began to miss writes.
	cut []store.Cell
	// sliceBytes is how much to fetch from it in one call. shunned is the uptime until which other sources are preferred.
	sliceBytes int64
	shunned    time.Duration
}

func newPartner(ctx context.Context, id quorum.NodeID) *partner {
	p := &partner{
		id: id, wake: sched.NewSignal(), silence: sched.NewSignal(),
		holdings: map[extent.Range]*holding{}, poke: true, sliceBytes: maxSliceBytes,
	}
	p.life, p.part = context.WithCancel(ctx)
	return p
}

// follow surveys a partner whenever an event calls for it, and on a slow timer.
func (r *Repairer) follow(p *partner) {
	wait, retry, last := sched.Forever, firstRetry, -surveyGap
	for r.rt.Wait(p.life, p.wake, wait); p.life.Err() == nil; r.rt.Wait(p.life, p.wake, wait) {
		if early := last + surveyGap - r.rt.Uptime(); early > 0 {
			sched.Sleep(p.life, r.rt, early)
		}
		r.mu.Lock()
		missed := p.missed
		p.missed = false
		r.mu.Unlock()
		settled := r.sync(p)
		if last = r.rt.Uptime(); settled {
			// All partners fall due together: waking an idle process costs more than a survey.
			wait, retry = r.cfg.SyncInterval-(last+r.phase)%r.cfg.SyncInterval, firstRetry
			if missed {
				// The survey may have overtaken this node's refusal, and been told that the write is still on its way.
				wait = min(wait, urgentRetry)
			}
		} else {
			wait, retry = sched.Jitter(r.rt, retry), min(2*retry, r.longestRetry(p))
		}
	}
}

func (r *Repairer) longestRetry(p *partner) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(p.shared, func(rec *quorum.Record) bool { return r.awaits(rec, p.id) }) {
		return min(urgentRetry, r.cfg.SyncInterval)
	}
	return r.cfg.SyncInterval
}

func (r *Repairer) awaits(rec *quorum.Record, n quorum.NodeID) bool {
	return slices.Contains(r.view.Awaited(rec), n)
}

// sync surveys a partner once, and reports whether nothing is left to ask it.
func (r *Repairer) sync(p *partner) bool {
	r.mu.Lock()
	shared, tell := p.shared, news{Poke: p.poke, Silent: p.silent}
	p.poke, p.silent = false, nil
	r.mu.Unlock()

	holdings, err := r.ask(p.life, p.id, shared, tell)
	r.file(p, holdings, err, tell)
	if err != nil {
		return false
	}
	if err := r.inherit(p.life, holdings); err != nil {
		r.cfg.Log.Warn("could not catch up", "peer", p.id, "error", err)
		return false
	}
	return !slices.Contains(holdings, nil) && !slices.ContainsFunc(shared, func(rec *quorum.Record) bool { return r.awaits(rec, p.id) })
}

// file keeps the outcome of a survey, and wakes the fetch loop if it may have work.
func (r *Repairer) file(p *partner, holdings []*holding, err error, told news) {
	defer r.surveyed.Notify()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		p.poke = p.poke || told.Poke
		if !p.failing {
			// Its writes in flight will not arrive by themselves.
			for _, rec := range p.shared {
				r.markDirty(rec.Keys)
			}
		}
		p.failing = true
		return
	}
	p.answered, p.failing = r.rt.Uptime(), false
	kept := map[extent.Range]*holding{}
	for _, rec := range p.shared {
		if h := p.holdings[rec.Keys]; h != nil {
			kept[rec.Keys] = h
		}
	}
	for _, h := range holdings {
		if h == nil {
			continue
		}
		keys := h.record.Keys
		if _, lagging := r.lagging[keys]; lagging || !h.same || kept[keys] == nil {
			r.markDirty(keys)
		}
		kept[keys] = h
	}
	p.holdings = kept
}

// inherit merges the known of a catch-up into this node's, which is how it becomes proven (rules 3 and 6).
// It leaves out what the peer has abandoned (rule 12).
func (r *Repairer) inherit(ctx context.Context, holdings []*holding) error {
	r.mu.Lock()
	releasing := r.releasing
	r.mu.Unlock()
	var cells []store.Cell
	var merged []*holding
	for _, h := range holdings {
		if h == nil || h.differing == nil || (h.record.Joining(r.view.Self()) && (releasing || !h.proven)) {
			continue
		}
		for _, c := range h.differing {
			c.Known.Extent = c.Known.Extent.Subtract(h.abandoned.On(c.Day))
			cells = append(cells, c)
		}
		merged = append(merged, h)
	}
	if len(cells) > 0 {
		if err := r.store.Inherit(ctx, cells); err != nil {
			return errors.Join(errors.New("merge the peer's known"), err)
		}
	}
	for _, h := range merged {
		r.view.Merged(h.record, h.node, h.proven)
	}
	return nil
}

// heard acts on a survey from another node.
func (r *Repairer) heard(from quorum.NodeID, told news) {
	r.cfg.Writes.Heard(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.partners[from]; p != nil && (told.Poke || p.failing) {
		p.wake.Notify()
	}
	for _, n := range told.Silent {
		if p := r.partners[n]; p != nil {
			p.silence.Notify()
		}
	}
}
