package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// maxRecounts is how often the holders are asked again for one page's remainder.
	maxRecounts = 4
	// recountPause, times the number of recounts so far, comes before each.
	recountPause = 10 * time.Millisecond
)

// errSuperseded starts a shard's unread keys afresh, under the newer records.
var errSuperseded = errors.New("the shard has a newer record")

// shardRead is the reading of some keys of one shard, at one epoch.
type shardRead struct {
	*run
	rec *quorum.Record
	// keys have not been delivered yet. want is what must be covered on them.
	keys extent.Ranges
	want extent.ByDay
	poll *poll
	// unvouched is what an answer with a gap also reads, whether or not the members know it.
	unvouched extent.ByDay
	// ahead is the reading of the first page, begun before want was known.
	ahead *fetch
	// recounted says that a read has fallen short, so no replica may pass one on any more.
	recounted bool
}

// read delivers the pages. With thrifty set it saves calls, at the price of some milliseconds if a member has just frozen.
func (s *shardRead) read(ctx context.Context, thrifty bool) error {
	err := s.vouch(ctx, thrifty)
	for err == nil && len(s.want) > 0 {
		var p *scan.Page
		if p, err = s.nextPage(ctx); err == nil {
			s.keys = s.keys.Subtract(extent.Ranges{extent.UpTo(p.Last)})
			s.want = s.want.Without(extent.UpTo(p.Last))
			err = s.accept(p)
		}
	}
	if s.ahead != nil {
		s.ahead.cancel()
	}
	if errors.Is(err, errSuperseded) {
		return s.cover(ctx, s.keys)
	}
	return err
}

// prepare replaces the poll with a new one.
func (s *shardRead) prepare(nodes []quorum.NodeID, times bool) {
	s.poll = s.newPoll(s.rec, askRequest{
		Shard: s.rec.Ref(), Tenant: s.sel.Tenant, Keys: s.keys, MinTime: s.sel.MinTime, MaxTime: s.sel.MaxTime, Times: times,
	}, nodes)
}

// hear returns the poll's answers once they are enough, or it has ended.
func (s *shardRead) hear(ctx context.Context, enough func(answers) bool) (answers, error) {
	s.poll.await(ctx, enough)
	heard := s.poll.answers()
	if !enough(heard) && s.poll.superseded() {
		return nil, errSuperseded
	}
	return heard, ctx.Err()
}

// vouch finds out what must be covered.
func (s *shardRead) vouch(ctx context.Context, thrifty bool) error {
	if s.prepare(s.rec.Voters(), false); s.rec.Counts(s.cfg.View.Self()) {
		// The task started last runs first, and the questions have further to go.
		s.readAhead(ctx)
		s.poll.ask(ctx, true)
	} else if !thrifty || !s.askInTurn(ctx) {
		s.poll.ask(ctx, true)
	}
	heard, err := s.hear(ctx, answers.quorate)
	if err != nil {
		return err
	}
	gaps := s.recordedGaps(heard)
	want, vouched := heard.required()
	if !vouched {
		waiting, why := heard.awaited(s.rec)
		gaps = append(gaps, s.gap(s.rec.Keys, "fewer than two proven members answered ("+why+")", waiting))
		want = heard.held()
	}
	if err := s.report(gaps...); err != nil {
		return err
	}
	if len(gaps) > 0 {
		if s.unvouched, err = s.askOtherHolders(ctx); err != nil {
			return err
		}
	}
	s.want = want
	if len(s.rec.Losses) > 0 {
		// Rows that were given up for lost are still read if they have turned up.
		s.want = extent.UnionByDay(s.unaccepted(want), want.Intersect(heard.held()))
	}
	if len(s.unvouched) > 0 {
		s.want = extent.UnionByDay(s.want, s.unvouched)
	}
	return nil
}

// readAhead begins to read all that this node knows while the others are being
// asked, since that is usually all that they know too.
func (s *shardRead) readAhead(ctx context.Context) {
	self := s.cfg.View.Self()
	i := slices.Index(s.rec.Voters(), self)
	s.poll.call(ctx, i, self)
	if own := s.poll.answers()[i].reply; own != nil && len(own.Known) > 0 && own.isCurrent(own.Known) {
		s.ahead = s.beginFetch(ctx, self, &readRequest{Request: scan.Request{Selection: *s.sel, Want: own.Known, Optional: true}})
	}
}

// fetch gets a page from the first of the sources that supplies it.
func (s *shardRead) fetch(ctx context.Context, sources []quorum.NodeID, req *readRequest) (*scan.Page, []quorum.NodeID, error) {
	req.Optional = !s.recounted && len(sources) > 1 && s.poll.answers().isCurrent(sources[1], req.Want)
	if ahead := s.ahead; ahead != nil {
		if s.ahead = nil; s.suits(ahead, sources[0], req) {
			others := slices.DeleteFunc(sources, func(n quorum.NodeID) bool { return n == ahead.first })
			return ahead.finish(slices.Insert(others, 0, ahead.first), req.Want)
		}
		ahead.cancel()
	}
	return s.beginFetch(ctx, sources[0], req).finish(sources, req.Want)
}

// suits reports whether a read that began ahead is likely to supply req, as well as the best source would.
func (s *shardRead) suits(ahead *fetch, best quorum.NodeID, req *readRequest) bool {
	switch {
	case ahead.req.Selection.Plan != req.Selection.Plan || (ahead.req.Optional && !req.Optional):
		return false
	case ahead.req.Ask != nil:
		return s.poll.answers().isCurrent(ahead.first, req.Want)
	default:
		return ahead.first == best && len(req.Want.Subtract(ahead.req.Want)) == 0
	}
}

// recordedGaps returns the record's doubts and accepted losses that touch the selection.
func (s *shardRead) recordedGaps(heard answers) (gaps []Gap) {
	for _, doubt := range s.rec.Doubts {
		if s.sel.MinTime <= doubt.Until {
			gap := s.gap(s.rec.Keys, fmt.Sprintf("the last writes on %s are in doubt (%s); see `stemma holes`", joinNodes(doubt.Nodes), doubt.Cause), nil)
			gap.MaxTime = min(gap.MaxTime, doubt.Until)
			gaps = append(gaps, gap)
		}
	}
	for _, loss := range s.rec.Losses {
		ours := loss.Extent.ClipTo(s.keys).Subtract(heard.unrelated().On(loss.Day))
		if s.sel.Overlaps(loss.MinTime, loss.MaxTime) && (loss.Extent.IsEmpty() || !ours.IsEmpty()) {
			gaps = append(gaps, Gap{
				Shard: s.rec.Keys, MinTime: loss.MinTime, MaxTime: loss.MaxTime,
				Cause: "an operator accepted their loss: " + loss.Reason, Accepted: true,
			})
		}
	}
	return gaps
}

func (s *shardRead) unaccepted(c extent.ByDay) extent.ByDay {
	return c.Apply(func(day extent.Day, e extent.Extent) extent.Extent { return e.Subtract(s.rec.Accepted(day)) })
}

// nextPage returns the rows of the lowest keys of want. On those keys, all of
// want was either read or reported as a gap.
func (s *shardRead) nextPage(ctx context.Context) (*scan.Page, error) {
	raw := *s.sel
	if raw.Plan != nil {
		if p, err := s.nextRolledPage(ctx); p != nil || err != nil {
			return p, err
		}
		raw.Plan = nil
	}
	got := &scan.Page{Last: extent.All.Last}
	var failure error
	for recounts := 0; ; recounts++ {
		var tried []quorum.NodeID
		for rest := s.missing(got); ; rest = s.missing(got) {
			if len(rest) == 0 {
				return got, nil
			}
			sources := s.untried(rest, tried)
			if len(sources) == 0 {
				break
			}
			if len(got.Read) > 0 {
				s.metrics.remainders.Inc()
			}
			p, spent, err := s.fetch(ctx, sources, &readRequest{Request: scan.Request{Selection: raw, Want: rest}})
			switch tried = append(tried, spent...); {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case isFinal(err):
				return nil, err
			case err != nil:
				failure = err
			default:
				got.Merge(p)
			}
		}
		sched.Sleep(ctx, s.rt, time.Duration(recounts)*recountPause)
		heard, err := s.recount(ctx, s.missing(got))
		if err != nil {
			return nil, err
		}
		if failure != nil { // the holder that answered first may be the one that cannot be read
			sched.Sleep(ctx, s.rt, s.overdue())
			heard = s.poll.answers()
		}
		// Answers are not simultaneous, so rows that are changing hands can slip through one count.
		waiting, _ := heard.awaited(s.rec)
		rest := s.missing(got)
		hopeless := !rest.Overlaps(heard.held()) && (recounts > 0 || len(waiting) > 0)
		if len(rest) > 0 && (hopeless || recounts == maxRecounts) {
			return got, s.giveUp(heard, rest, failure)
		}
	}
}

// untried returns the other nodes that hold some of want, best first.
func (s *shardRead) untried(want extent.ByDay, tried []quorum.NodeID) []quorum.NodeID {
	return slices.DeleteFunc(s.poll.answers().sources(want, s.cfg.View.Self()), func(n quorum.NodeID) bool { return slices.Contains(tried, n) })
}

// missing returns what a page lacks on its keys. An answer that has come in
// meanwhile, usually the third member's, may show that less is needed.
func (s *shardRead) missing(p *scan.Page) extent.ByDay {
	lacks := func() extent.ByDay { return s.want.Clip(extent.UpTo(p.Last)).Subtract(p.Read) }
	if len(lacks()) == 0 {
		return nil
	}
	s.want = s.needed(s.poll.answers(), s.want)
	return lacks()
}

// needed returns c less what has expired, or what the answers show was not saved or is other tenants'.
func (s *shardRead) needed(heard answers, c extent.ByDay) extent.ByDay {
	if required, ok := heard.required(); ok {
		c = c.Intersect(extent.UnionByDay(required, s.unvouched.Intersect(heard.held())))
	}
	return c.Subtract(heard.unrelated()).Since(s.cfg.View.Horizon())
}

// recount asks every holder, the third member and former holders included, until
// they hold between them all that is still needed of missing.
func (s *shardRead) recount(ctx context.Context, missing extent.ByDay) (answers, error) {
	s.recounted = true
	s.prepare(s.rec.Holders(), true)
	s.poll.ask(ctx, true)
	return s.hear(ctx, func(heard answers) bool { return len(s.needed(heard, missing).Subtract(heard.held())) == 0 })
}

// giveUp reports what could not be read, and with it the rest of want that nobody holds.
func (s *shardRead) giveUp(heard answers, missing extent.ByDay, failure error) error {
	lost := extent.UnionByDay(missing, s.want.Subtract(heard.held()))
	s.want = s.want.Subtract(lost)

	waiting, why := heard.awaited(s.rec)
	cause := "no replica holds some writes that may have been saved; see `stemma holes`"
	switch {
	case missing.Overlaps(heard.held()) && failure != nil:
		cause = fmt.Sprintf("the replicas that hold them could not be read (%v)", failure)
	case missing.Overlaps(heard.held()):
		cause = "the replicas that hold them could not read their parts"
	case len(waiting) > 0:
		cause = "the replicas that answered lack some writes (" + why + ")"
	}
	var gaps []Gap
	for _, d := range s.unaccepted(lost) {
		gap := s.gap(s.rec.Keys, cause, waiting)
		minT, maxT := heard.bounds(d.Day, d.Extent)
		gap.MinTime, gap.MaxTime = max(gap.MinTime, minT), min(gap.MaxTime, maxT)
		gaps = append(gaps, gap)
	}
	return s.report(gaps...)
}
