package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A recording that a limit or a hole keeps from its rows leaves old ones current, or too few. Its evaluator tells the members
// of the tenant's shards, so that readers in any group can ask their own node (lacking.go). Nothing is sent while all is well.

const (
	// shortfallLapse is how long after its rule's next slot a shortfall ends if nobody renews it. That outlasts a takeover.
	shortfallLapse = 30 * time.Second
	// shortfallLife is how long one is kept after its end, for readers with a query_offset.
	shortfallLife = time.Hour
	// maxSpans is how many spans it has. The oldest are joined to make room.
	maxSpans = 16
	// retellAfter is the longest pause between two tellings of one that goes on.
	retellAfter = 5 * time.Second
)

var shortfallsMethod = rpc.NewMethod[[]*shortfall, struct{}]("ruler.shortfalls")

// shortfall has the times at which one recording rule's rows are missing or short, in Unix milliseconds. It never changes once it is noted.
type shortfall struct {
	Tenant string `cbor:"1,keyasint"`
	Metric string `cbor:"2,keyasint"`
	// Rule is the rule's noteID, and Group the low half of its group's key.
	Rule  uint64 `cbor:"3,keyasint"`
	Group uint64 `cbor:"4,keyasint"`
	// Shared has the labels that all its series have in common.
	Shared map[string]string `cbor:"5,keyasint,omitempty"`
	// Spans are in order. The last ends in the future if it goes on.
	Spans []span `cbor:"6,keyasint,omitempty"`
	// Dated orders the versions of a rule's shortfall.
	Dated int64 `cbor:"7,keyasint"`
}

// span is the times of rows from From until just before To.
type span struct {
	From int64 `cbor:"1,keyasint"`
	To   int64 `cbor:"2,keyasint"`
	// Partial says that some series have their rows.
	Partial bool `cbor:"3,keyasint,omitempty"`
	// Via has the rules through which the cause has reached this one. None of them waits for it, so rules that read each other resume.
	Via []uint64 `cbor:"4,keyasint,omitempty"`
}

// lastsPast reports whether its last span ends after a time. It may be nil.
func (s *shortfall) lastsPast(at int64) bool {
	return s != nil && len(s.Spans) > 0 && s.Spans[len(s.Spans)-1].To > at
}

// spansBefore returns a copy of its spans, cut off at a time.
func (s *shortfall) spansBefore(at int64) []span {
	spans := slices.DeleteFunc(slices.Clone(s.Spans), func(some span) bool { return some.From >= at })
	if last := len(spans) - 1; last >= 0 {
		spans[last].To = min(spans[last].To, at)
	}
	return spans
}

// continuedBy returns its spans, with another in place of whatever they say from its start on.
func (s *shortfall) continuedBy(next span) []span {
	spans := s.spansBefore(next.From)
	if last := len(spans) - 1; last >= 0 && spans[last].To == next.From && spans[last].Partial == next.Partial {
		next.From, spans = spans[last].From, spans[:last]
	}
	if spans = append(spans, next); len(spans) > maxSpans {
		spans[1].From, spans[1].Partial = spans[0].From, spans[0].Partial && spans[1].Partial
		spans = spans[1:]
	}
	return spans
}

// isCurrent reports whether a reader may need it, and it is not from before the time was set back.
func (s *shortfall) isCurrent(now int64) bool {
	since := now - shortfallLife.Milliseconds()
	return (s.Dated > since || s.lastsPast(since)) && s.Dated-now < time.Minute.Milliseconds()
}

// shortfalls are those that a node knows of.
type shortfalls struct {
	mu sync.Mutex
	// byTenant has them by tenant, metric and rule.
	byTenant map[string]map[string]map[uint64]*shortfall
	// telling has the node's own by their rules, for as long as others should hear of them. untold is notified of a new one.
	telling map[uint64]*telling
	untold  sched.Signal
}

// telling has the uptimes at which a shortfall was noted, and at which it is told next.
type telling struct {
	*shortfall
	noted, due time.Duration
}

func newShortfalls() *shortfalls {
	return &shortfalls{byTenant: map[string]map[string]map[uint64]*shortfall{}, telling: map[uint64]*telling{}, untold: sched.NewSignal()}
}

// of returns a rule's, or nil.
func (all *shortfalls) of(tenant string, r *rule) *shortfall {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byTenant[tenant][r.name][r.noteID]
}

// namedBy returns those of a tenant whose metrics some selectors may name, in the order of their rules.
func (all *shortfalls) namedBy(tenant string, selectors []selector) (found []*shortfall) {
	all.mu.Lock()
	defer all.mu.Unlock()
	byMetric := all.byTenant[tenant]
	for _, s := range selectors {
		if metric, one := s.metric(); one {
			found = slices.AppendSeq(found, maps.Values(byMetric[metric]))
			continue
		}
		for _, byRule := range byMetric {
			found = slices.AppendSeq(found, maps.Values(byRule))
		}
		break
	}
	slices.SortFunc(found, func(a, b *shortfall) int { return cmp.Compare(a.Rule, b.Rule) })
	return slices.Compact(found)
}

// take notes one, unless a later version is known.
func (all *shortfalls) take(s *shortfall, now int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if old := all.byTenant[s.Tenant][s.Metric][s.Rule]; old != nil && old.isCurrent(now) && old.Dated >= s.Dated {
		return
	}
	if all.byTenant[s.Tenant] == nil {
		all.byTenant[s.Tenant] = map[string]map[uint64]*shortfall{}
	}
	if all.byTenant[s.Tenant][s.Metric] == nil {
		all.byTenant[s.Tenant][s.Metric] = map[uint64]*shortfall{}
	}
	all.byTenant[s.Tenant][s.Metric][s.Rule] = s
}

// forget drops those that no reader needs.
func (all *shortfalls) forget(now int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.byTenant, func(_ string, byMetric map[string]map[uint64]*shortfall) bool {
		maps.DeleteFunc(byMetric, func(_ string, byRule map[uint64]*shortfall) bool {
			maps.DeleteFunc(byRule, func(_ uint64, s *shortfall) bool { return !s.isCurrent(now) })
			return len(byRule) == 0
		})
		return len(byMetric) == 0
	})
}

// due returns the node's own that are to be told now, and whether any will be later. Each is repeated ever less often.
func (all *shortfalls) due(now int64, uptime time.Duration) (found []*shortfall, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(all.telling)) {
		switch t := all.telling[id]; {
		case uptime-t.noted > shortfallLapse && (!t.lastsPast(now) || !t.isCurrent(now)):
			delete(all.telling, id)
		case t.due <= uptime:
			found, t.due = append(found, t.shortfall), uptime+min(max(uptime-t.noted, tellEvery), retellAfter)
		}
	}
	return found, len(all.telling) > 0
}

// announce makes a version of a shortfall the latest, which follows the one that it was copied from.
func (r *Ruler) announce(s shortfall) {
	now, all := r.wallTime().UnixMilli(), r.shortfalls
	s.Dated = max(s.Dated+1, now)
	all.take(&s, now)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.telling[s.Rule] = &telling{shortfall: &s, noted: r.rt.Uptime()}
	all.untold.Notify()
}

func (r *Ruler) serveShortfalls(_ context.Context, told *[]*shortfall) (*struct{}, error) {
	now := r.wallTime().UnixMilli()
	for _, s := range *told {
		if s != nil {
			r.shortfalls.take(s, now)
		}
	}
	return &struct{}{}, nil
}

// tellShortfalls sends the node's own for as long as it has any.
func (r *Ruler) tellShortfalls(ctx context.Context) {
	const atOnce = 256
	for ctx.Err() == nil {
		due, more := r.shortfalls.due(r.wallTime().UnixMilli(), r.rt.Uptime())
		byNode, members := map[quorum.NodeID][]*shortfall{}, map[string][]quorum.NodeID{}
		for _, s := range due {
			if members[s.Tenant] == nil {
				members[s.Tenant] = r.votersOn(rows.TenantRange(s.Tenant))
			}
			for _, n := range members[s.Tenant] {
				byNode[n] = append(byNode[n], s)
			}
		}
		delete(byNode, r.View.Self())
		for _, n := range slices.Sorted(maps.Keys(byNode)) {
			r.tasks.Go(func() {
				ctx, cancel := r.rt.WithTimeout(ctx, silenceLimit/2)
				defer cancel()
				for some := range slices.Chunk(byNode[n], atOnce) {
					_, _ = shortfallsMethod.Call(ctx, r.Endpoint, r.View.Addr(n), &some) // it is told again
				}
			})
		}
		pause := sched.Forever
		if more {
			pause = tellEvery
			sched.Sleep(ctx, r.rt, wakeEvery/2)
		}
		r.rt.Wait(ctx, r.shortfalls.untold, pause)
	}
}
