package ruler

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// Only a router knows what senders are told. It has seen an outage once a tenant's writes have failed for silenceLimit, with none saved
// meanwhile: either all of them, or all those to one shard. Refusals among saved writes are none, since a retry soon gets through.

// longestPause is the most time between two refusals of one spell.
const longestPause = time.Minute

// path is the way of some of a tenant's writes: into the node, or on to the shard with a first key.
type path struct {
	toShard bool
	first   extent.Key
}

// spell is the uptimes of a path's refusals since it last saved a write.
type spell struct{ first, last time.Duration }

func (s spell) isOutage() bool { return s.last-s.first >= silenceLimit }

// senders has the spells that go on at this node.
type senders struct {
	// troubled says that there are any. Until then, a saved write takes no lock.
	troubled atomic.Bool

	mu       sync.Mutex
	byTenant map[string]map[path]spell
	swept    time.Duration
	// untold has the outages that have grown since they were last taken.
	untold map[string]spell
}

// refuse notes a write that has failed, and reports whether it is part of an outage.
func (s *senders) refuse(tenant string, write spell, paths ...path) (isOutage bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byTenant[tenant] == nil {
		s.byTenant[tenant] = map[path]spell{}
	}
	s.troubled.Store(true)
	for _, p := range paths {
		all, found := s.byTenant[tenant][p]
		if !found || write.first-all.last > longestPause {
			s.byTenant[tenant][p] = write // one write alone is no outage, however long it took
			continue
		}
		all.last = write.last
		if s.byTenant[tenant][p] = all; all.isOutage() {
			if other, has := s.untold[tenant]; has {
				all.first = min(all.first, other.first)
			}
			s.untold[tenant], isOutage = all, true
		}
	}
	return isOutage
}

// save ends the spells on a saved write's paths, which it asks for only if the tenant has any.
func (s *senders) save(tenant string, now time.Duration, paths func() []path) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if spells := s.byTenant[tenant]; len(spells) > 0 {
		for _, p := range paths() {
			delete(spells, p)
		}
	}
	if now-s.swept >= silenceLimit {
		maps.DeleteFunc(s.byTenant, func(_ string, spells map[path]spell) bool {
			maps.DeleteFunc(spells, func(_ path, old spell) bool { return now-old.last > longestPause })
			return len(spells) == 0
		})
		s.swept = now
		s.troubled.Store(len(s.byTenant) > 0)
	}
}

// outages takes the untold ones, given the uptime and the cluster's time.
func (s *senders) outages(uptime time.Duration, now int64) (all []outage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tenant := range slices.Sorted(maps.Keys(s.untold)) {
		o := s.untold[tenant]
		all = append(all, outage{tenant, now - (uptime - o.first).Milliseconds(), now - (uptime - o.last).Milliseconds()})
	}
	clear(s.untold)
	return all
}

// noteRefusal takes a write that began at some uptime. A node that is only starting refuses what others save.
func (r *Ruler) noteRefusal(tenant string, began time.Duration, paths ...path) {
	if r.View.Ready() && r.senders.refuse(tenant, spell{began, r.rt.Uptime()}, paths...) {
		r.hasNews.Notify()
	}
}

// NoteWrite is told how each request of a tenant's senders has ended: with the status of its failure, or 0.
func (r *Ruler) NoteWrite(tenant string, status int) {
	if status == http.StatusServiceUnavailable {
		r.noteRefusal(tenant, r.rt.Uptime(), path{})
	} else if status == 0 && r.senders.troubled.Load() {
		r.senders.save(tenant, r.rt.Uptime(), func() []path { return []path{{}} })
	}
}

// Watching returns a writer for senders' rows, which notes the shards that save none. Each batch must be of one tenant.
func (r *Ruler) Watching(w groups.Writer) groups.Writer { return watched{r, w} }

type watched struct {
	r *Ruler
	w groups.Writer
}

func (w watched) Write(ctx context.Context, batch *rows.Batch) error {
	began := w.r.rt.Uptime()
	err := w.w.Write(ctx, batch)
	switch {
	case batch.Len() == 0:
	case err != nil:
		w.r.noteRefusal(batch.Series[0].Tenant(), began, w.r.pathsOf(batch)...)
	case w.r.senders.troubled.Load():
		w.r.senders.save(batch.Series[0].Tenant(), began, func() []path { return w.r.pathsOf(batch) })
	}
	return err
}

func (r *Ruler) pathsOf(batch *rows.Batch) (paths []path) {
	for _, rec := range r.View.Shards(rows.TenantRange(batch.Series[0].Tenant())) {
		if slices.ContainsFunc(batch.Series, func(s *rows.Handle) bool { return rec.Keys.Contains(s.Key) }) {
			paths = append(paths, path{true, rec.Keys.First})
		}
	}
	return paths
}
