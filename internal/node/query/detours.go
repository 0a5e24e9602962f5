package query

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A read from a stand-in, or from a node that has just started, has it replay a whole shard's log before all its other work.
// That takes seconds of a processor, for a read that would take a slow member milliseconds. So such a node is the last resort.

const (
	// minDetours is how often a read goes round a node that is replaying, even if no other seems able to serve it.
	minDetours = 4
	// detourPatience is how long it does so for a member that is alive.
	detourPatience = 5 * time.Second
)

// replayedIfAny leaves out the sources that are replaying, unless no other has answered.
func (l sourceList) replayedIfAny() sourceList {
	if !slices.ContainsFunc(l, func(src source) bool { return !src.replaying && !src.unheard }) {
		return l
	}
	return slices.DeleteFunc(l, func(src source) bool { return src.replaying })
}

// readable is untried, without the nodes that are replaying. If only such are left, it first returns the other nodes again
// and again, tried or not: one may have lacked only writes that were in flight, or not have answered yet.
func (s *shardRead) readable(ctx context.Context, want extent.ByDay, tried []quorum.NodeID) sourceList {
	for paused := false; ; paused = true {
		sources := s.untried(want, tried).replayedIfAny()
		if len(sources) == 0 || !sources[0].replaying || ctx.Err() != nil {
			return sources
		}
		heard := s.poll.answers()
		others := heard.replayed(tried)
		if paused && len(others) > 0 {
			return others
		}
		if s.detours == 0 {
			s.detoursBegan = s.rt.Uptime()
		}
		hopeful := s.rt.Uptime()-s.detoursBegan < detourPatience && slices.ContainsFunc(heard, s.mayYetServe)
		if !hopeful && (s.detours >= minDetours || len(others) == 0) {
			return sources
		}
		s.poll.ask(ctx, !hopeful)
		sched.Sleep(ctx, s.rt, min(time.Duration(s.detours)*recountPause, maxOverdue))
		s.detours++
	}
}

// mayYetServe reports whether a member is alive, and has only not answered yet, or asked for time.
func (s *shardRead) mayYetServe(a answer) bool {
	return s.rec.Counts(a.node) && !s.isAway(a.node) && (a.reply == nil && (a.err == nil || isRefusal(a.err)) || s.refusesReads(s.sel.Tenant, a.node))
}

// replayed returns the nodes that have answered and are not replaying, with the tried ones last.
func (as answers) replayed(tried []quorum.NodeID) (list sourceList) {
	for _, a := range as {
		if a.reply != nil && !a.reply.Replaying {
			list = append(list, source{node: a.node})
		}
	}
	slices.SortStableFunc(list, func(a, b source) int {
		return falseFirst(slices.Contains(tried, a.node), slices.Contains(tried, b.node))
	})
	return list
}

// latecomers returns further sources for a read on which the asked ones have worked for some time.
// Those are the members that have answered meanwhile, then those that the poll has spared, and at last one that is replaying and could take their place.
func (s *shardRead) latecomers(ctx context.Context, want extent.ByDay, asked []quorum.NodeID, waited time.Duration) sourceList {
	if waited > hedgeAfter || s.cfg.Endpoint.Gone(asked[len(asked)-1]) {
		s.poll.hearSome(ctx, slices.DeleteFunc(s.rec.Voters(), func(n quorum.NodeID) bool { return slices.Contains(asked, n) || s.isAway(n) })...)
	}
	sources := s.untried(want, asked)
	heard, alive := s.poll.answers(), slices.ContainsFunc(asked, func(n quorum.NodeID) bool { return !s.isAway(n) })
	mayReplay := func(n quorum.NodeID) bool { return !alive || waited > detourPatience && heard.of(n).reply.holds(want) }
	return slices.DeleteFunc(sources, func(src source) bool { return src.unheard || src.replaying && !mayReplay(src.node) })
}

// isAway reports whether a node cannot be reached, or has answered nothing for as long as a question may take.
func (r *Reader) isAway(node quorum.NodeID) bool {
	length, failed := r.cfg.Endpoint.Silence(node)
	return failed || length > askTimeout
}
