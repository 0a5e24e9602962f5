package query

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// askOtherHolders adds to the poll the holders that do not vouch, keepers and former ones, and returns what they hold.
// It is for an answer with a gap. The members may then know nothing of rows that are saved and can be read.
func (s *shardRead) askOtherHolders(ctx context.Context) (extent.ByDay, error) {
	others := s.unasked(s.poll.answers())
	if len(others) == 0 {
		return nil, nil
	}
	first := s.poll.add(ctx, others)
	began := s.rt.Uptime()
	worthWaitingFor := func(a answer) bool {
		// A node that is only slow has as long as a question may take. One that is known to be away must not slow every such query by that.
		patience := askTimeout
		if s.cfg.Endpoint.Unreachable(a.node) {
			patience = maxOverdue
		}
		return a.silent() && s.rt.Uptime()-began < patience
	}
	heard, err := s.hear(ctx, func(heard answers) bool { return !slices.ContainsFunc(heard[first:], worthWaitingFor) })
	if err != nil {
		return nil, err
	}
	return heard[first:].held(), nil
}

// add puts the question to more nodes, and returns the place of the first among the answers.
func (p *poll) add(ctx context.Context, nodes []quorum.NodeID) (first int) {
	p.mu.Lock()
	first = len(p.state)
	for _, n := range nodes {
		p.state = append(p.state, answer{node: n})
	}
	p.mu.Unlock()
	for i, n := range nodes {
		p.send(ctx, first+i, n)
	}
	return first
}
