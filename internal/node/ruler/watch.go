package ruler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// watchEvery is how often a node looks whether it knows of new writes to an annex.
	watchEvery = time.Second
	// rereadEvery is how often it reads a shard's heads all the same, and retryEvery how often after a refusal.
	rereadEvery, retryEvery = time.Minute, 3 * time.Second
	// readTimeout bounds one such reading, and that of one group with its state.
	readTimeout = 30 * time.Second
	// shardsAtOnce is how many shards are read at once.
	shardsAtOnce = 8
)

// shard is one in which this node counts, and that has rows of annexes. Ruler.mu guards it.
type shard struct {
	rec *quorum.Record
	// heads has the groups on its keys, in order, with the deleted ones. refusal says that they may be old or too few.
	heads   []groups.Head
	refusal error
	// read is what the last reading went by, and due the uptime of the next in any case.
	read basis
	due  time.Duration
	// wroteAt is the uptime at which the node last learnt of a write.
	wroteAt time.Duration
	// listed says that there has been a reading.
	listed bool
	// from is the cluster's time from which the node offers to evaluate, or 0.
	from int64
	// since is when the members began to serve it with no break, as far as the node has heard, or 0.
	since int64
}

// basis is all that can change the outcome of a reading.
type basis struct {
	epoch, tenants quorum.Epoch
	known          extent.Extent
}

func (b basis) equal(o basis) bool {
	return b.epoch == o.epoch && b.tenants == o.tenants && b.known.Equal(o.known)
}

// watch keeps the shards and their heads current.
func (r *Ruler) watch(ctx context.Context) {
	for sched.Sleep(ctx, r.rt, watchEvery) {
		known := r.Store.Known(extent.All, extent.LastingDay, extent.LastingDay).On(extent.LastingDay)
		var records []*quorum.Record
		if r.View.Active() {
			records = slices.DeleteFunc(r.View.Mine(), func(rec *quorum.Record) bool { return !rec.Counts(r.View.Self()) })
			r.leases.NoteSeats(records)
		}
		records = slices.DeleteFunc(records, func(rec *quorum.Record) bool { return known.Clip(rec.Keys).IsEmpty() })
		shards := r.follow(records)
		_ = sched.Each(r.rt, len(shards), shardsAtOnce, func(i int) error {
			rec := records[i]
			r.refresh(ctx, shards[i], rec.Keys, basis{rec.Epoch, r.View.Tenants().Version, known.Clip(rec.Keys)})
			return nil
		})
	}
}

// follow returns a shard for each record. One that has split or been joined takes over from those before it.
func (r *Ruler) follow(records []*quorum.Record) []*shard {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.EqualFunc(r.shards, records, func(s *shard, rec *quorum.Record) bool { return s.rec == rec }) {
		return r.shards
	}
	shards := make([]*shard, len(records))
	for i, rec := range records {
		s := &shard{rec: rec}
		for _, old := range r.shards {
			if old.rec.Keys.Overlaps(rec.Keys) {
				s.heads = append(s.heads, slices.DeleteFunc(slices.Clone(old.heads), func(h groups.Head) bool { return !rec.Keys.Contains(h.Key) })...)
				s.since = max(s.since, old.since)
				s.listed, s.from, s.refusal = s.listed || old.listed, max(s.from, old.from), cmp.Or(s.refusal, old.refusal)
			}
		}
		slices.SortFunc(s.heads, func(a, b groups.Head) int { return a.Compare(b.ID) })
		shards[i] = s
	}
	for _, old := range r.shards {
		if !slices.ContainsFunc(records, func(rec *quorum.Record) bool { return rec.Keys == old.rec.Keys }) {
			r.leave(old)
		}
	}
	r.shards = shards
	r.readings++
	r.replan.Notify()
	return shards
}

// refresh reads a shard's heads, unless nothing has changed. Only the watch calls it, so it alone changes what it reads of s.
func (r *Ruler) refresh(ctx context.Context, s *shard, keys extent.Range, now basis) {
	if s.read.equal(now) && r.rt.Uptime() < s.due {
		return
	}
	ctx, cancel := r.rt.WithTimeout(ctx, readTimeout)
	defer cancel()
	var doubts groups.Doubts
	heads, err := r.HeadsOn(ctx, keys, &doubts)
	if !s.read.known.Equal(now.known) {
		r.locked(func() { s.wroteAt = r.rt.Uptime() })
	}
	// A write is known here before it is saved, and until then a reading may miss it. So more follow, ever less often.
	refusal, wait := cmp.Or(err, doubts.Refusal), min(max(r.rt.Uptime()-s.wroteAt, retryEvery), rereadEvery)
	if refusal != nil {
		// A group may be missing only because the reading is short. Each group's own reading decides what it runs.
		heads, wait = groups.LatestOf(s.heads, heads), retryEvery
		if s.refusal == nil && ctx.Err() == nil {
			r.Log.Warn("could not read all of a shard's rule groups; those that run go on", "shard", keys, "error", refusal)
		}
	}
	r.locked(func() {
		if !slices.Equal(s.heads, heads) || !s.listed {
			r.readings++
			r.replan.Notify()
		}
		s.heads, s.refusal, s.listed = heads, refusal, s.listed || err == nil
		s.read, s.due = now, r.rt.Uptime()+sched.Jitter(r.rt, wait)
	})
}
