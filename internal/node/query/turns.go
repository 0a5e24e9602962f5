package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

var errDeclined = errors.New("the replica answered the poll, and sent no page")

// askInTurn polls a shard of which this node is no member in two calls, where
// asking everyone and then reading would take four. One member says what it
// knows. Another adds what it knows itself, and reads the first page of both.
// It reports false if they fail or are slow, and everyone must be asked after all.
func (s *shardRead) askInTurn(ctx context.Context) bool {
	p := s.poll
	reader, witness := s.turns()
	if !keepsAll(p.state[reader].node, s.closedShelves(nil)) {
		return false // the rows will come from keepers
	}
	p.send(ctx, witness, p.state[witness].node)
	first := p.hearFrom(ctx, witness)
	if !first.vouched() {
		return false
	}
	known, node := first.reply.Known, p.state[reader].node
	req := s.request(s.sel, known)
	req.Ask, req.Optional = &p.req, first.reply.isCurrent(known)
	f := s.newFetch(ctx, node, req)
	f.start(node, func() (*scan.Page, error) { return p.askAndRead(f.ctx, reader, f.req) })
	s.ahead = f

	second := p.hearFrom(ctx, reader)
	if second.silent() { // only a question of its own can tell a long scan from a frozen node
		p.send(ctx, reader, node)
		second = p.hearFrom(ctx, reader)
	}
	return second.vouched()
}

// turns picks two of the poll's nodes. Every node picks the same reader, so that
// one replica's caches serve the shard. Stand-ins, which lack history, come last among those of equal score.
func (s *shardRead) turns() (reader, witness int) {
	voters := s.rec.Voters()
	lacksHistory := func(n quorum.NodeID) bool { return s.rec.Member(n).For != "" || s.rec.Member(n).Partial }
	order := slices.SortedStableFunc(slices.Values(voters), func(a, b quorum.NodeID) int {
		return cmp.Or(cmp.Compare(s.poll.scoreOf(a), s.poll.scoreOf(b)), falseFirst(lacksHistory(a), lacksHistory(b)))
	})
	return slices.Index(voters, order[0]), slices.Index(voters, order[1])
}

// hearFrom returns a node's answer once it has one, or that is overdue.
func (p *poll) hearFrom(ctx context.Context, i int) answer {
	for deadline := p.rt.Uptime() + p.overdue(); ; {
		a, left := p.answers()[i], deadline-p.rt.Uptime()
		if a.reply != nil || a.err != nil || left <= 0 || !p.rt.Wait(ctx, p.changed, left) {
			return a
		}
	}
}

// askAndRead gets a node's answer and a page in one call.
func (p *poll) askAndRead(ctx context.Context, i int, req *readRequest) (*scan.Page, error) {
	reply, err := readMethod.Call(ctx, p.cfg.Endpoint, p.cfg.View.Addr(p.answers()[i].node), req)
	if err == nil && reply.Answer == nil {
		err = scan.ErrMalformed
	}
	if err != nil {
		p.note(ctx, i, nil, err, false)
		return nil, err
	}
	if p.note(ctx, i, reply.Answer, nil, false); reply.Declined {
		return nil, errDeclined
	}
	return reply.page(&req.Selection, req.Ask.Keys)
}

// serveAskAndRead declines to read if it lacks rows, or if the read fails. The asker then goes on as after any poll.
func (r *Reader) serveAskAndRead(ctx context.Context, req *readRequest) (*readReply, error) {
	answer, err := r.serveAsk(ctx, req.Ask)
	if err != nil {
		return nil, err
	}
	if want := extent.UnionByDay(req.Want, answer.Known); len(want) > 0 && answer.isCurrent(want) {
		read := &readRequest{Request: req.Request}
		read.Want = want
		if reply, err := r.serveRead(ctx, read); err == nil {
			reply.Answer = answer
			return reply, nil
		}
	}
	return &readReply{Answer: answer, Declined: true}, nil
}
