package query

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Calls are most of a small query's cost, and two members are a quorum. So the third is asked only if one of those fails, lags or is overdue.

var errDeclined = errors.New("the replica answered the poll, and sent no page")

// askInTurn polls a shard of which this node is no member in two calls, where
// asking everyone and then reading would take four. One member says what it
// knows. Another adds what it knows itself, and reads the first page of both.
func (s *shardRead) askInTurn(ctx context.Context) {
	p := s.poll
	reader, witness := s.turns()
	if !keepsAll(p.state[reader].node, s.closedShelves(nil)) {
		s.askTwo(ctx) // the rows will come from keepers
		return
	}
	defer p.askThird(ctx)
	p.send(ctx, witness, p.state[witness].node)
	first := p.hearFrom(ctx, witness)
	if !first.vouched() {
		return
	}
	known, node := first.reply.Known, p.state[reader].node
	req := s.request(s.sel, known)
	req.Ask, req.Optional = &p.req, first.reply.isCurrent(known)
	f := s.newFetch(ctx, node, req)
	f.start(node, func() (*scan.Page, error) {
		page, err := p.askAndRead(f.ctx, reader, f.req)
		if len(known) > 0 && (err != nil || len(known.Clip(extent.UpTo(page.Last)).Subtract(page.Read)) > 0) {
			s.lagging.Note(node, s.rt.Uptime()+shortFor)
		}
		return page, err
	})
	s.ahead = f
	s.checkLagging(ctx, known)

	if p.hearFrom(ctx, reader).silent() { // only a question of its own can tell a long scan from a frozen node
		p.hearSome(ctx, node)
	}
}

// checkLagging now and then asks a member that has lagged whether it holds what another knows. No query waits for that.
func (s *shardRead) checkLagging(ctx context.Context, known extent.ByDay) {
	for _, n := range s.rec.Voters() {
		if end := s.lagging.Until(n); end == 0 || s.rt.Uptime() < end || len(known) == 0 {
			continue
		}
		s.lagging.Note(n, s.rt.Uptime()+shortFor)
		p := s.newPoll(s.rec, s.poll.req, []quorum.NodeID{n})
		s.rt.Go(func() {
			if p.hearSome(context.WithoutCancel(ctx), n); len(known.Subtract(p.answers().held())) == 0 {
				s.lagging.Forget(n)
			}
		})
	}
}

// askTwo polls this node, if it is a member, and as many others as make two.
func (s *shardRead) askTwo(ctx context.Context) {
	voters, self := s.rec.Voters(), s.cfg.View.Self()
	i, j := s.turns()
	first, second := voters[i], voters[j]
	if first != self && slices.Contains(voters, self) {
		second = self
	}
	s.poll.hearSome(ctx, first, second)
	s.poll.askThird(ctx)
}

// askThird asks everyone after all, unless two members have vouched and could be read.
func (p *poll) askThird(ctx context.Context) {
	isUnfit := func(a answer) bool { return !a.vouched() || !a.reply.isCurrent(a.reply.Known.Since(a.reply.Open)) }
	if len(slices.DeleteFunc(p.answers(), isUnfit)) < 2 {
		p.ask(ctx, true)
	}
}

// hearSome asks some nodes, which join the poll if they are not in it, and waits until they have answered or are overdue.
func (p *poll) hearSome(ctx context.Context, nodes ...quorum.NodeID) {
	heard, places := p.answers(), make([]int, len(nodes))
	for k, n := range nodes {
		i := slices.IndexFunc(heard, func(a answer) bool { return a.node == n })
		switch {
		case i < 0:
			i = p.add(ctx, nodes[k:k+1])
		case heard[i].busy || heard[i].reply != nil:
		case n == p.cfg.View.Self():
			p.call(ctx, i, n)
		default:
			p.send(ctx, i, n)
		}
		places[k] = i
	}
	deadline := p.rt.Uptime() + p.patience
	for _, i := range places {
		p.hearBy(ctx, i, deadline)
	}
}

// turns picks two of the poll's nodes. Every node picks the same reader, so that
// one replica's caches serve the shard. Stand-ins, which lack history, come last among those of equal score.
// A selection of one shard gains little by caches, so it also passes over the member that has lagged last.
func (s *shardRead) turns() (reader, witness int) {
	voters := s.rec.Voters()
	lag := func(n quorum.NodeID) time.Duration {
		if !s.alone {
			return 0
		}
		return s.lagging.Until(n)
	}
	lacksHistory := func(n quorum.NodeID) bool { return s.rec.Member(n).For != "" || s.rec.Member(n).Partial }
	order := slices.SortedStableFunc(slices.Values(readersOf(s.rec)), func(a, b quorum.NodeID) int {
		return cmp.Or(cmp.Compare(s.poll.scoreOf(a), s.poll.scoreOf(b)), falseFirst(lacksHistory(a), lacksHistory(b)), cmp.Compare(lag(a), lag(b)))
	})
	return slices.Index(voters, order[0]), slices.Index(voters, order[1])
}

// readersOf orders a shard's voters for reading. The pieces of a tenant come from one shard, and so have their first seats
// in one zone, or even on one node. Each starts from another seat, by where in the tenant it begins.
func readersOf(rec *quorum.Record) []quorum.NodeID {
	seed := uint64(uint32(rec.Keys.First.Hi)) ^ rec.Keys.First.Lo
	return mixSpares(rec.VotersInTurn(seed), seed)
}

// mixSpares reverses the replicas after the first, for half of all seeds. So the reads of a node that is lost or cold
// go to both other zones, and each shard's still to one replica, whose caches then serve it.
func mixSpares(replicas []quorum.NodeID, seed uint64) []quorum.NodeID {
	if len(replicas) > 1 && rand.NewPCG(seed, 0).Uint64()%2 == 0 {
		slices.Reverse(replicas[1:])
	}
	return replicas
}

// hearFrom returns a node's answer once it has one, or that is overdue.
func (p *poll) hearFrom(ctx context.Context, i int) answer {
	return p.hearBy(ctx, i, p.rt.Uptime()+p.patience)
}

func (p *poll) hearBy(ctx context.Context, i int, deadline time.Duration) (a answer) {
	for {
		p.update(i, func(now *answer) { a = *now })
		left := deadline - p.rt.Uptime()
		if a.reply != nil || a.err != nil || left <= 0 || !p.rt.Wait(ctx, p.changed, left) {
			return a
		}
	}
}

// askAndRead gets a node's answer and a page in one call.
func (p *poll) askAndRead(ctx context.Context, i int, req *readRequest) (*scan.Page, error) {
	reply, err := callUnlessSpared(ctx, p.Reader, readMethod, tenantAt{p.req.Tenant, p.answers()[i].node, req.kind()}, req)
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
